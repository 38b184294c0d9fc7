# One script or command kept a serving thread for minutes, or half a second

| how it showed | cause | fix |
|---|---|---|
| `table.insert` at 2^31, on a sparse table of nearly that length, ran for minutes | The sandbox priced the position as Lua has it. C cuts it to -2^31, and moves four billion elements. | Every priced argument is first cut as C will cut it. |
| A script that compares long strings of zero bytes took 0.4 s | The clock was read every 100 instructions, and one `<` can take milliseconds. | It is read every 16, and at each one once the run has made 32 KiB. |
| `HSCAN` with a long pattern over a long field took 0.5 s | The matcher went back, for up to the product of the two lengths. | It reads each byte once (`glob.rs`). Of several `MATCH` only the last counts, as in Redis. |
| A transaction of 60 `HGET`s on a hash of 75,000 fields took 160 ms | Each field that was passed over took a share in the value's memory. | It takes none: 20 ms. |

**Tests.** `lua::tests::a_position_is_priced_as_c_will_cut_it` and `a_script_is_stopped_after_the_first_instruction_that_takes_long`;
`gateway::commands::a_long_pattern_is_matched_against_a_long_field`; `gateway::differential::random_patterns_match_the_same_fields_as_in_valkey`. The last row has none.

**Cost.** A script gets less done in its millisecond, above all one that holds more than 32 KiB, and so goes to the slow lane sooner. That lane no longer reads the clock at all.

**A second attack** found three more ways.

| how it showed | cause | fix | test in `lua::tests` |
|---|---|---|---|
| `math.max`, `math.min`, `string.char` and `string.format` took 3 s | Each read one long string of zeros as a number, 2,300 times. | A call with many arguments is priced by their count and length. | `a_call_whose_arguments_make_it_slow_is_not_made` |
| `table.insert` at -240,000 took 1.5 s | Its price was a step for each element. But each hole that moved made Lua count the whole array. | On a serving thread only elements that are there may move. Lua code looks at each first, under the clock. | the same |
| The comparison of zero bytes still took 60 ms, from its second run on | A stopped script never let go of its arguments. The next run got the same strings without making memory, so the clock was read seldom. | The host lets go of them. | `a_script_that_is_stopped_leaves_no_long_string_behind` |

So a call with 500 arguments or more now goes to the slow lane, and so does an insert that moves some thousands of elements.

**What is left.** The workspace bounds a transaction's work, and the longest that we could make is about 80 ms: six `HSET`s on that same hash.
