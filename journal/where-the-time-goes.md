# Where the time goes, with 400 servers and 24 boxes

## The question

One machine cannot say what 400 servers wait for, because they share its 32 cores with the boxes. On separate machines, is the on-sale bound by processors, by the network, or by waiting for hot keys?
The limit is the bare verbs on the same machines. The mark is half of that, with no failed call.
