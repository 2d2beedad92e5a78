/* No complete checkpoint excludes a provider that is trying, although no coordinator ever saves its write.
 * flag.md states the rules, and package overdue implements them.
 *
 * A quorum has acknowledged the write or signed a waiver, so every complete certificate has an honest signer
 * from that quorum. The model follows that signer through any MAX_FAULT_COUNT faults, which can overlap.
 * A tick is about 3 s. A pass reaches the member within PASS_DURATION, which includes the clock errors. */
#define MAX_FAULT_COUNT 3
#define START 10 /* the provider's first attempt, or the issue time of its stored lease */
#define END (START + 29)
#define UNKNOWN 0
#define NONE 200

#define PASS_DURATION 1
#define PASS_INTERVAL 2
#define SIGNING_INTERVAL 4
#define RETRY_PERIOD (PASS_INTERVAL + PASS_DURATION)
#define SIGNING_PERIOD (SIGNING_INTERVAL + PASS_DURATION)
#define DISCOVERY_PERIOD 2
#define REGISTRATION_BOUND 20
#define MAX_HOLD_TIME 16
#define MAX_INHERITED_AGE 8
#define RETENTION 7 /* from the lapse of the longest lease to its deletion */

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* A change is not due until the censor saves an earlier withdrawal of its provider. */
mtype = { first_record, renewal, change };
mtype kind;
byte now = START, fault_count;

/* The state. */
byte lapses_at, hold_time;
bool is_unvouched, is_successor;
#define is_deleted (kind == renewal && now >= lapses_at + RETENTION)
#define is_excluded (now >= lapses_at && (kind == renewal || now >= START + REGISTRATION_BOUND))

/* The provider. Its pass of passes_at has yet to arrive. */
byte escalated_at, passes_at;
bool has_quorum;

/* The member. It keeps the timer's start, and the latest interval of each of its two loss logs. */
byte started_at = NONE, since, until, general_since, general_until;
bool has_lost_memory, is_missing_calls;
#define is_open (now < until)
#define deadline max(started_at + hold_time, lapses_at)

inline merge_interval(log_since, log_until, from, to) {
  log_since = (from <= log_until -> min(log_since, from) : from);
  log_until = max(log_until, to)
}

inline add_loss(from, to, is_general) {
#ifdef WITHOUT_MERGING
  until = 0;
#endif
  merge_interval(since, until, from, to);
  if
  :: is_general -> merge_interval(general_since, general_until, from, to)
  :: else
  fi
}

inline record_missed_calls() {
#ifdef WITHOUT_SIGNING_PERIOD
  has_lost_memory = false;
#endif
#ifndef WITHOUT_LOSS_OF_MISSED_CALLS
  if
  :: has_lost_memory -> add_loss(now, now + SIGNING_PERIOD, true)
  :: else -> add_loss(now, now + RETRY_PERIOD, true)
  fi;
#endif
  skip
}

inline restart_member() {
  byte watermark = now;
#ifndef WITHOUT_WATERMARK_OF_TIMERS
  watermark = min(watermark, started_at);
#endif
#ifndef WITHOUT_WATERMARK_OF_LOSS
  watermark = (now <= until -> min(watermark, since) : watermark);
#endif
  started_at = NONE; until = 0; general_until = 0; has_lost_memory = true;
  add_loss(watermark, now + SIGNING_PERIOD, true);
  watermark = 0
}

/* The provider relies on the waiver, so the model continues with one of its signers, which can know nothing else. */
inline sign_waiver(from, is_general) {
  started_at = NONE; until = 0; general_until = 0; has_lost_memory = false; has_quorum = false;
#ifndef WITHOUT_LOSS_OF_WAIVER
  add_loss(from, now + SIGNING_PERIOD, is_general);
#endif
  passes_at = now + SIGNING_PERIOD - PASS_DURATION
}

/* The cohort seals now. The provider finds the successor by discovered_at. */
inline hand_over(discovered_at) {
  bool is_seal_incomplete = is_incomplete;
#ifndef WITHOUT_SEAL_FLAG_FOR_LOSS
  is_seal_incomplete = is_seal_incomplete || is_open;
#endif
#ifndef WITHOUT_SEAL_FLAG_FOR_TIMER
  is_seal_incomplete = is_seal_incomplete || started_at <= now - MAX_INHERITED_AGE && deadline <= now + MAX_HOLD_TIME - MAX_INHERITED_AGE;
#endif
#ifdef WITHOUT_INHERITED_FLAG
  is_seal_incomplete = false;
#endif
  started_at = NONE; until = 0; general_until = 0;
  has_lost_memory = false; has_quorum = false; is_unvouched = false; is_successor = true;
#ifdef WITHOUT_INHERITED_AGE
  add_loss((is_seal_incomplete -> UNKNOWN : now), discovered_at, true);
#else
  add_loss((is_seal_incomplete -> UNKNOWN : now - MAX_INHERITED_AGE), discovered_at, true);
#endif
  passes_at = max(escalated_at, discovered_at - PASS_DURATION);
  is_seal_incomplete = false
}

inline deliver_call() {
  if
  :: is_missing_calls
  :: else -> has_quorum = true;
#ifdef WITHOUT_BACKDATING
    started_at = min(started_at, now)
#else
    started_at = min(started_at, (now <= until -> since : now))
#endif
  fi;
  passes_at = passes_at + (has_quorum -> SIGNING_INTERVAL : PASS_INTERVAL)
}

inline compute_flag() {
  is_incomplete = false;
#ifndef WITHOUT_TIMER
  is_incomplete = is_incomplete || deadline <= now;
#endif
#ifndef WITHOUT_UNVOUCHED_TIMER
  is_incomplete = is_incomplete || is_unvouched && started_at != NONE;
#endif
#ifndef WITHOUT_LOST_FIRST_RECORD
  is_incomplete = is_incomplete || now < general_until && now >= general_since + MAX_HOLD_TIME;
#endif
#ifndef WITHOUT_LOST_RENEWAL
  is_incomplete = is_incomplete || is_open && kind == renewal && !is_deleted && now >= lapses_at && escalated_at + PASS_DURATION >= since;
#endif
#ifndef WITHOUT_LOST_RENEWAL_OF_DELETED_RECORD
  is_incomplete = is_incomplete || is_open && kind == renewal && now >= since + hold_time + RETENTION;
#endif
#ifndef WITHOUT_LOST_UNVOUCHED_TIMER
  is_incomplete = is_incomplete || is_open && is_unvouched;
#endif
}

inline select_write(selected_kind, escalation_age, selected_hold_time, lapse_time) {
  kind = selected_kind; escalated_at = START + escalation_age; hold_time = selected_hold_time; lapses_at = lapse_time
}

active proctype run_member() {
  bool is_incomplete;
  if
  :: select_write(first_record, 3, MAX_HOLD_TIME, 0)
  :: select_write(change, 3, MAX_HOLD_TIME, NONE)
  :: select_write(renewal, 5, 1, START + 7) /* a lease of 30 s */
  :: select_write(renewal, 13, 3, START + 17) /* 60 s */
  :: select_write(renewal, 3, MAX_HOLD_TIME, START + 20) /* the last minute of a long lease */
  fi;
  passes_at = escalated_at;
  do
  :: now == END -> break
  :: atomic { now < END ->
    if /* a stall, refusals, shed writes or a suspension */
    :: is_missing_calls -> is_missing_calls = false
    :: !is_missing_calls && fault_count < MAX_FAULT_COUNT -> fault_count++; is_missing_calls = true
    :: skip
    fi;
    if
    :: is_missing_calls -> record_missed_calls()
    :: else
    fi;
    if
    :: now >= passes_at -> deliver_call()
    :: now < passes_at + PASS_DURATION
    fi;
    if
    :: lapses_at == NONE -> lapses_at = 0; is_unvouched = is_successor
    :: skip
    fi;
    compute_flag();
    assert(is_incomplete || !is_excluded);
    if
    :: fault_count < MAX_FAULT_COUNT -> fault_count++;
      if
      :: restart_member()
      :: hand_over(now + 1)
      :: hand_over(now + DISCOVERY_PERIOD)
      :: now >= escalated_at -> sign_waiver(escalated_at, true)
      :: now >= escalated_at && kind == renewal -> sign_waiver(escalated_at, false)
#ifdef WITHOUT_WAIVER_AGE_CHECK
      :: now >= escalated_at -> sign_waiver(now, true)
#endif
#ifdef WITHOUT_WAIVER_SCOPE_CHECK
      :: now >= escalated_at -> sign_waiver(escalated_at, false)
#endif
      fi
    :: skip
    fi;
    now++; is_incomplete = false;
    if /* closed intervals no longer matter */
    :: now > until -> since = 0; until = 0; has_lost_memory = false
    :: else
    fi;
    if
    :: now > general_until -> general_since = 0; general_until = 0
    :: else
    fi
  }
  od
}
