/* An honest coordinator's second request for a timestamp succeeds, although a lying coordinator
 * keeps certifying batches and shows each certificate to the members of its choice. The liars do not
 * vote, so the request needs every honest member. */
#define MEMBER_COUNT 3
#define MAX_SEQUENCE 3
#define ALL_MEMBERS ((1 << MEMBER_COUNT) - 1)
#define max(a, b) ((a) > (b) -> (a) : (b))

/* All sequences are in the liar's lane. */
byte certified_sequence, requested_sequence;
byte repliers;

active [MEMBER_COUNT] proctype run_member() {
  byte lock, lock_at_timestamp;
  bool is_past_timestamp;
end:
  do
  :: lock = certified_sequence
  :: d_step {
      !is_past_timestamp;
      is_past_timestamp = true;
      lock_at_timestamp = lock
    }
  /* The reply to the first request carries the member's highest certificate. */
  :: d_step {
#ifndef WITHOUT_HOLDING_EARLY_REQUESTS
      is_past_timestamp;
#endif
#ifndef WITHOUT_CERTIFICATES_IN_REPLY
      requested_sequence = max(requested_sequence, lock);
#endif
      repliers = repliers | 1 << _pid
    }
  :: d_step {
      repliers == ALL_MEMBERS && is_past_timestamp;
#ifdef WITHOUT_LOCK_HISTORY
      assert(requested_sequence >= lock)
#else
      assert(requested_sequence >= lock_at_timestamp)
#endif
    }
  od
}

active proctype run_liar() {
end:
  do
  :: d_step { certified_sequence < MAX_SEQUENCE -> certified_sequence++ }
  od
}
