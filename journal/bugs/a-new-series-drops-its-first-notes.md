# Bug: a new series could drop its first notes, and an image then passed

**Found by** reading the rules of witnesses. It was only suspected until a script of the simulator showed a stale read.

**How it showed.** Menders die again and again before they have settled a new series, and each turns a page. The box goes back with its memory while all its witnesses are out, so the series is settled with others, at a low notch.
The first witnesses lose their disks. After a write that a third box misses, the box returns to the disk that is pages ahead, and passes. If those witnesses keep their disks, their high notes keep them out of the list instead.

Two milder scripts showed nothing. In one, two of the first witnesses stayed in the list, and their notes were heard. In the other the first witnesses were drained; why that passed was not traced.

**Cause.** Pages protect against a return to an abandoned image only if the notes of those pages are heard, and a list that is not settled may be dropped.

**Fix.** No page is turned until the list is settled. Whatever a server secures afterwards is two pages above every image of that time. To begin another series at the change would be exact, but such a series passes any disk until it is settled.

**What stays,** by reading. A page still turns after 4,095 raises, and the map that settles the list may be secured and then forgotten. Either would have to precede all of the above.

**Cost.** None.

**Tests.** `an_image_from_before_a_new_series_changed_its_list_is_not_believed`, `the_first_witnesses_of_a_new_series_can_join_its_list_again`.
