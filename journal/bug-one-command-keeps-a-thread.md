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

**What is left.** The workspace bounds a transaction's work, and the longest that we could make is about 80 ms: six `HSET`s on that same hash.
