/* Three successive cohorts own one shard. A complete snapshot of any of them holds every live write
 * that was saved before its timestamp, and no cohort saves a write that a successor's receipts lack.
 *
 * Each cohort is one process that relies on lane.pml and lock.pml: a certificate covers the
 * cohort's lock and any further certified batches, and no unsealed checkpoint follows a seal. By
 * fence.pml, an imported fence bounds the timestamps of its cohort. Lying coordinators choose what
 * to import and to name, and headers can arrive arbitrarily late. Time is in abstract ticks. */
#define COHORT_COUNT 3
#define MAX_TIME 11
#define CLOCK_ERROR 1
#define SIGNING_WINDOW 1
#define MAX_LEASE 4

#define get_activation(cohort) (cohort)
/* Extensions keep cohort 0 running for longer than cohort 1. */
#define get_last_timestamp(cohort) (cohort == 0 -> 4 : (cohort == 1 -> 2 : MAX_TIME))
#ifdef WITHOUT_FENCE_MARGIN
#define get_fence_time(cohort) (get_last_timestamp(cohort) + 1)
#else
#define get_fence_time(cohort) (get_last_timestamp(cohort) + SIGNING_WINDOW + CLOCK_ERROR + 1)
#endif

/* A state is a set of entries. Each cohort accepts one write. */
#define WRITE(cohort) (1 << (cohort))
#define SEAL(cohort) (8 << (cohort))
#define ALL_WRITES 7

#ifdef WITHOUT_INHERITED_GAPS
#define has_gap(source) (source == _pid - 1 && !(state & SEAL(source)))
#else
#define has_gap(source) (source < _pid && !(state & SEAL(source)))
#endif
/* Fences are assumed to be imported as early as possible, which is the worst case. */
#define is_fenced(source, duration) (!has_gap(source) || timestamp >= get_fence_time(source) + duration)
#define are_gaps_fenced(duration) (is_fenced(0, duration) && is_fenced(1, duration))

#if defined(WITHOUT_GAP_CHECK)
#define is_complete true
#elif defined(WITHOUT_LEASE_DELAY)
#define is_complete are_gaps_fenced(0)
#else
#define is_complete are_gaps_fenced(MAX_LEASE)
#endif

#if defined(WITHOUT_FENCE_CHECK)
#define is_receipt (timestamp >= get_activation(_pid) + SIGNING_WINDOW)
#elif defined(WITHOUT_RECEIPT_DELAY)
#define is_receipt are_gaps_fenced(0)
#else
#define is_receipt (timestamp >= get_activation(_pid) + SIGNING_WINDOW && are_gaps_fenced(0))
#endif

#ifdef WITHOUT_SEAL_DEADLINE
#define is_seal_snapshot true
#else
#define is_seal_snapshot (timestamp <= get_activation(_pid + 1) + SIGNING_WINDOW)
#endif

byte now;
byte lock[COHORT_COUNT];
/* unlocked_batch holds the entries of a certified batch that no checkpoint has named yet. */
byte unlocked_batch[COHORT_COUNT];
/* seal is the state of one of the cohort's seals with its SEAL entry, or 0. */
byte seal[COHORT_COUNT];
byte saved_writes, saved_at[COHORT_COUNT];
/* excluded_writes are absent from a receipt of a later cohort than their own. */
byte excluded_writes;
hidden byte state, writer;
hidden short timestamp;

inline check_snapshot() {
  for (writer : 0 .. COHORT_COUNT - 1) {
    assert(!is_complete || !(saved_writes & WRITE(writer)) || state & WRITE(writer) ||
      timestamp <= saved_at[writer] + CLOCK_ERROR || timestamp >= saved_at[writer] + CLOCK_ERROR + MAX_LEASE)
  }
  skip
}

inline issue_receipts() {
  for (writer : 0 .. COHORT_COUNT - 1) {
    if
    :: state & ~saved_writes & WRITE(writer) ->
      assert(writer != _pid || !(excluded_writes & WRITE(writer)));
      saved_writes = saved_writes | WRITE(writer);
      saved_at[writer] = now
    :: else
    fi
  }
  excluded_writes = excluded_writes | ~state & (WRITE(_pid) - 1)
}

inline certify_checkpoint(offset, batch) {
  d_step {
    seal[_pid] == 0 && now + offset >= get_activation(_pid) && now + offset <= get_last_timestamp(_pid);
    timestamp = now + offset;
    state = lock[_pid] | batch;
    lock[_pid] = state;
    unlocked_batch[_pid] = unlocked_batch[_pid] & ~state;
    if
    :: is_receipt -> issue_receipts()
    :: else
    fi;
    check_snapshot()
  }
}

inline certify_seal(offset, batch) {
  d_step {
    _pid < COHORT_COUNT - 1 && now + offset >= get_activation(_pid + 1);
    timestamp = now + offset;
    state = lock[_pid] | batch;
    seal[_pid] = state | SEAL(_pid);
    if
    :: is_seal_snapshot -> check_snapshot()
    :: else
    fi
  }
}

inline import_seal(source) {
  d_step {
    source < _pid && seal[source] != 0;
#ifdef WITHOUT_INHERITED_RECORDS
    unlocked_batch[_pid] = seal[source] & ~ALL_WRITES
#else
    unlocked_batch[_pid] = seal[source]
#endif
  }
}

#define certify_at(offset) \
  :: certify_checkpoint(offset, 0) :: certify_checkpoint(offset, unlocked_batch[_pid]) \
  :: certify_seal(offset, 0) :: certify_seal(offset, unlocked_batch[_pid])

active [COHORT_COUNT] proctype run_cohort() {
  do
  :: unlocked_batch[_pid] = WRITE(_pid)
  :: import_seal(0)
  :: import_seal(1)
  certify_at((-SIGNING_WINDOW))
  certify_at(0)
  certify_at(CLOCK_ERROR)
  od
}

active proctype run_clock() {
end:
  do
  :: d_step { now < MAX_TIME -> now++ }
  od
}
