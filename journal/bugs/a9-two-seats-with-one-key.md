# A9, first case: two seats with one seat key

- **Found by** a model's audit, as a lead: a certificate of 5 of 7 seats can come from four keys.
- **Finding.** It can, and it breaks no promise. A seat that copies a key is one of the f faulty ones, and could sign anything with a key of its own.
  `TestCopiedSeatKeysDoNotReduceTheHonestSignersOfACertificate` tries all votes and bitmaps of 7 seats with 2 copies: a certificate still needs 3 honest signers.
  Nodes that share a private seat key, such as copies of one `cohort/seat.key`, count as faulty.
- **No change.** A proof of possession names no identity, and a lying authority sees it first. Refusing duplicates would therefore let a copier evict the owner from the roster.
- **Cost.** None: nothing changed.
