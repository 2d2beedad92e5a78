# X1 and X2: two statements about outcomes were too wide

**Found by** a model's comparison of the documents. In both cases the statement was corrected, and the behaviour stays.

- "Partial results are opt-in" holds for samples and listings. `DescribeTopic` returns no providers, and its purpose is to show which shards are
  stale. Its own documentation said so, and the dashboard and existing programs rely on it.
- "An empty complete result proves that none matches" holds for samples. A page of a listing covers one range. A filter that matches nothing
  would otherwise have to read a whole topic within one lookup's 5 s.

A tester's lead was a third statement: a partial result does not always hold the older state of a stale shard, because a manifest drops
that shard's report after 8 s. The shard is then reported as a fault, and the page on lookups says so.

**Cost.** None: only documents changed.
