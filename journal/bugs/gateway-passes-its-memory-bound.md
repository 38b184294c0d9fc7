# Clients took a gateway past its bound on memory, in five ways

| how it showed | cause | fix | test |
|---|---|---|---|
| Short scripts with long arguments: three times the bound | Lua's collector counts allocations and not bytes, and each run's limit began from the garbage before it. | On a serving thread garbage is collected between runs, by its size. Compiled scripts have 2 MiB. | `lua::tests::neither_garbage_nor_compiled_scripts_pile_up` |
| Large replies, while the clients' thread was busy | A reply between two threads was charged to nobody. | It keeps its room in the workspace until it arrives. | `gateway::memory::replies_on_their_way_to_a_busy_thread_are_counted` |
| `SCAN`, `KEYS` and `DBSIZE` over large tags | A page fetched the first 32 KiB of every value of 512 buckets at once, and had no bound on its keys. | It asks for room as other reads do. A page that would weigh over 16 MiB is made again with fewer buckets. | `a_scan_fetches_a_few_values_at_a_time`, `a_page_of_long_keys_is_short` |
| With a timeout of a day, 24 bytes for each increment | A timer cannot be cancelled, and each wait set one for its whole deadline. | `Host::timeout` sets one for at most two seconds, and then the next. | `a_wait_that_has_ended_leaves_no_timer_for_its_long_limit` |
| Slow scripts under `--memory-mib 16`: 114 MiB, where the bound is 77 | What goes to the two helpers and comes back is copied, and charged to nobody. Its limits were the same for any gateway. | Each way it may have a sixteenth of the flag. | `what_goes_to_slow_scripts_and_comes_back_fits_a_small_gateway` |

**Cost.** Under a `--memory-mib` below 256, a slow script can return less than before, and below 1,024 it can be given less. A script's garbage now counts towards its 1 MiB on the serving thread. A heavy page is read twice, in part. A long sleep wakes every two seconds.
