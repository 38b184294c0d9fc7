# An import deletes the pool's other functions

**Who found it.** An independent test of the operator's commands.

**How it showed.** An export with one library was imported into a pool that had another. That one was gone, without a word.

**Cause.** All libraries are one key, and it was overwritten like any other.

**Fix.** Settings are stored last, each in its own way. Libraries are merged by name, in one update. If two would have the same function, the pool keeps its own, and the import says why and fails. Users are replaced, as the manual says, and the import now says so too. It ends only once every gateway goes by the new settings.

**What it costs.** Half a second for a file with settings. A restore no longer removes a library that was loaded after its point, just as it removes no such key.

**Tests.** `an_import_replaces_only_the_libraries_that_it_has`.
