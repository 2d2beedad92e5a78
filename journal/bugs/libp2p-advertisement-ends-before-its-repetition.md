# A libp2p advertisement ended just before pubsub repeated it

**Found by** a model's review, from reading. go-libp2p-pubsub 0.19.0 starts a timer of the returned TTL after `Advertise` returns, so its next call always follows the
end of the lifetime. A maintenance tick in between withdrew the registration.

**Fix.** The router withdraws 5 s after the lifetime. That covers a late timer on a loaded machine, and does not depend on the TTL, because the lateness does not.

**Rejected.** Returning a shorter TTL than the caller asked for would change a documented result, and leave no margin for a short one.

**Cost.** An advertisement that is not repeated lasts 5 s longer. `Withdraw` still ends it at once.

**Test.** `TestAdvertisementOutlastsItsTTLByAGracePeriod` fails without the fix.
