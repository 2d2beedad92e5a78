/* No complete snapshot excludes a provider that is trying, although no coordinator ever saves its
 * write. A first record is excluded after 60 s. A renewal is excluded if its lease ends while
 * seekers still use the snapshot.
 *
 * A quorum holds the escalated write, so every complete certificate has an honest signer that holds
 * it, and the model follows that signer. A handover, an outage or a backlog can happen at any time.
 * Times are in ticks of 250 ms since the provider's first attempt, or since the lease began. */
#define SECOND 4
#define CLOCK_ERROR SECOND
#define DELIVERY_ALLOWANCE (2 * CLOCK_ERROR + 3)
#define READ_HORIZON (10 * SECOND)
#define REGISTRATION_BOUND (60 * SECOND)
#define ESCALATION_DELAY (10 * SECOND)
#define PROBE_ALLOWANCE 2
#define MAX_PROBE_INTERVAL (7 * SECOND)
/* A pass that starts with probes reaches all members within this time. */
#define PASS_DURATION (3 * SECOND)
#define MAX_HOLD_TIME (REGISTRATION_BOUND - ESCALATION_DELAY - PROBE_ALLOWANCE - DELIVERY_ALLOWANCE)
#define INHERITED_HOLD_TIME (MAX_HOLD_TIME / 2)
/* A waiting provider reaches a successor within this time of its announcement. */
#define DISCOVERY_PERIOD (6 * SECOND)
#define MIN_STALL_DURATION (10 * SECOND)
#define MAX_STALL_DURATION (20 * SECOND)
#define STALL_RECOVERY_PERIOD (10 * SECOND)
#define MAX_DRAIN_DURATION (45 * SECOND)
#define NEVER 9999

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

bool is_renewal;
/* No checkpoint from excluded_at on may be complete. */
short escalated_at, hold_time, excluded_at;
short held_at, event_at, timestamp;

#define get_lapse_time (is_renewal -> excluded_at : 0)
#define get_deadline(since) max((since) + hold_time, get_lapse_time)

inline select_write(renews, escalation, hold, exclusion) {
  is_renewal = renews;
  escalated_at = escalation;
  hold_time = hold;
  excluded_at = exclusion
}

/* The seal has the timestamp event_at, which is also the successor's activation. */
inline check_handover(announcement_lead) {
  short discovered_at = event_at - announcement_lead + DISCOVERY_PERIOD;
  bool is_seal_incomplete = get_deadline(held_at) <= event_at;
  short successor_held_at = max(held_at, discovered_at);
  short successor_deadline = get_deadline(successor_held_at);
#ifndef WITHOUT_STRICT_SEAL_FLAG
  is_seal_incomplete = is_seal_incomplete ||
    held_at <= event_at - DISCOVERY_PERIOD && get_deadline(held_at) <= event_at + INHERITED_HOLD_TIME;
#endif
#ifndef WITHOUT_LATE_ANNOUNCEMENT_FLAG
  is_seal_incomplete = is_seal_incomplete ||
    is_renewal && held_at <= event_at && get_deadline(held_at) < discovered_at + min(hold_time, INHERITED_HOLD_TIME);
#endif
#ifndef WITHOUT_INHERITED_HOLD_TIME
  if
  :: successor_held_at <= max(discovered_at, event_at) -> successor_deadline = min(successor_deadline, max(event_at + INHERITED_HOLD_TIME, get_lapse_time))
  :: else
  fi;
#endif
#ifndef WITHOUT_INHERITED_FLAG
  if
  :: is_seal_incomplete && successor_held_at <= max(discovered_at, event_at) -> successor_deadline = get_lapse_time
  :: else
  fi;
#endif
#ifndef WITHOUT_BACKDATED_RENEWAL
  /* A renewal can be escalated after the seal, but before the provider knows the successor. Its timer counts from the activation. */
  if
  :: is_renewal && successor_held_at <= discovered_at -> successor_deadline = min(successor_deadline, max(get_deadline(event_at), successor_held_at))
  :: else
  fi;
#endif
  assert(successor_deadline <= max(excluded_at, event_at))
}

/* Nothing is certified or delivered from event_at to timestamp, and members lose their timers. */
inline check_outage() {
  bool has_stalled = false;
  short next_timestamp = timestamp;
#ifndef WITHOUT_LAPSE_DETECTION
  has_stalled = is_renewal && timestamp - event_at >= MIN_STALL_DURATION && get_lapse_time < timestamp + STALL_RECOVERY_PERIOD;
#endif
#ifndef WITHOUT_STALL_DETECTION
  has_stalled = has_stalled || timestamp - event_at >= MAX_STALL_DURATION;
#endif
  /* Members refuse escalations until drained_at. The provider's next pass must arrive within the recovery period. */
  short drained_at, recovers_at;
  if
  :: drained_at = timestamp
  :: has_stalled -> drained_at = timestamp + MAX_DRAIN_DURATION
  fi;
  recovers_at = drained_at + STALL_RECOVERY_PERIOD;
#ifdef WITHOUT_RECOVERY_AFTER_DRAIN
  recovers_at = timestamp + STALL_RECOVERY_PERIOD;
#endif
  has_stalled = has_stalled && drained_at + MAX_PROBE_INTERVAL + PASS_DURATION <= recovers_at;
  held_at = max(held_at, drained_at + MAX_PROBE_INTERVAL + PASS_DURATION);
#ifdef WITHOUT_RECOVERY_UNTIL_SAVED
  next_timestamp = held_at;
  has_stalled = false;
#endif
  assert(timestamp < excluded_at || has_stalled || get_deadline(held_at) <= next_timestamp)
}

/* From event_at to timestamp the member refuses escalations for a backlog. The provider's last refused pass starts just before
 * the end, and the next one arrives with a backdated timer. Until retried_at, the member flags whatever can be overdue. */
inline check_backlog() {
  short retried_at = timestamp + STALL_RECOVERY_PERIOD;
  short arrived_at = timestamp + MAX_PROBE_INTERVAL + PASS_DURATION;
  short flagged_from = (is_renewal -> get_lapse_time : event_at + MAX_HOLD_TIME);
  short started_at = event_at;
#ifdef WITHOUT_RECOVERY_AFTER_BACKLOG
  retried_at = timestamp;
#endif
#ifdef WITHOUT_BACKDATING_AFTER_BACKLOG
  started_at = arrived_at;
#endif
  if
  :: held_at < event_at || held_at >= timestamp
  :: else -> assert(max(get_deadline(started_at), arrived_at) <= excluded_at ||
      flagged_from <= excluded_at && max(get_deadline(started_at), arrived_at) <= retried_at)
  fi
}

active proctype run_member() {
  if
  :: select_write(false, ESCALATION_DELAY + PROBE_ALLOWANCE, MAX_HOLD_TIME, REGISTRATION_BOUND)
  :: select_write(true, 55, 14, 30 * SECOND - READ_HORIZON)
  :: select_write(true, 147 + PROBE_ALLOWANCE, 40, 60 * SECOND - READ_HORIZON)
  :: select_write(true, 240 * SECOND + PROBE_ALLOWANCE, MAX_HOLD_TIME, 300 * SECOND - READ_HORIZON)
#ifdef WITHOUT_SHORT_HOLD_TIME
  :: select_write(true, 14 * SECOND, 10 * SECOND, 30 * SECOND - READ_HORIZON)
#endif
  fi;
#ifdef WITHOUT_ESCALATION
  held_at = NEVER;
#else
  select (held_at : (escalated_at - 2 * CLOCK_ERROR) .. (escalated_at + DELIVERY_ALLOWANCE));
#endif
  select (event_at : (max(excluded_at - 70 * SECOND, 0)) .. (excluded_at + READ_HORIZON));
  if
  :: assert(get_deadline(held_at) <= excluded_at)
  :: check_handover(3 * SECOND)
  :: check_handover(15 * SECOND)
  /* A provider that a shorter outage delays does not count as connected. */
  :: select (timestamp : (event_at + (is_renewal -> MIN_STALL_DURATION : MAX_STALL_DURATION)) .. (event_at + MAX_STALL_DURATION + SECOND));
    check_outage()
  :: select (timestamp : event_at .. (excluded_at + READ_HORIZON));
    check_backlog()
  fi
}
