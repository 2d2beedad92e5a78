# Where the time goes at the target

## Questions

No run on one machine has shown [the collapse](where-the-time-goes-stripes.md), and one machine cannot lose another's power. Each question gets the smallest cluster that answers it:

1. Do the changes to handovers, replicas and providers end the collapse? `meshwork-recovery` on 80 machines of 4 cores, as before.
2. Does one build serve `meshwork-target` on 240 machines of 8 cores, and what is the next limit? The earlier runs had half as many cores per provider.
3. Do the promises hold at the brief's full load when real machines lose power, pause, are replaced and are partitioned?
4. Does `meshwork-20k` work on 240 machines of one core?
