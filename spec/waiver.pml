/* No complete checkpoint excludes a provider that relies on waivers, although their signers change.
 * flag.md states the rules. flag.pml follows one member, whereas this model checks that enough of them flag together.
 *
 * The cohort has one liar, so two of its three honest members complete a quorum. The liar chooses each waiver and
 * its signers. A tick is about 3 s, and the hold time is shortened. A pass reaches the members within its tick. */
#define MEMBER_COUNT 3
#define MAX_WAIVER_COUNT 2
#define MAX_FAULT_COUNT 2
#define UNKNOWN 0
#define NONE 200

#define PASS_INTERVAL 2
#define SIGNING_INTERVAL 4
#define RETRY_PERIOD (PASS_INTERVAL + 1)
#define SIGNING_PERIOD (SIGNING_INTERVAL + 1)
#define MAX_PERIOD (SIGNING_PERIOD + 1) /* of a waiver with an extension */
#define MAX_HOLD_TIME 6
#define RENEWAL_HOLD_TIME 2
#define ESCALATED_AT 10
#define END (ESCALATED_AT + 2 * MAX_HOLD_TIME)

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The stored record of a late renewal lapsed before ESCALATED_AT. */
mtype = { first_record, renewal, late_renewal };
mtype kind;
byte now = ESCALATED_AT, waiver_count, fault_count, index, offset, since;
#define scheduled_at (kind == renewal -> ESCALATED_AT : UNKNOWN)
#define hold_time (kind == renewal -> RENEWAL_HOLD_TIME : MAX_HOLD_TIME)

/* The provider. */
byte passes_at = ESCALATED_AT, signs_at = ESCALATED_AT + SIGNING_INTERVAL;
bool was_waived;

typedef Member {
  byte started_at = NONE;
  /* Element i is the earliest start of the intervals that end i ticks from now or later. */
  byte losses[MAX_PERIOD + 1] = NONE;
  byte general_losses[MAX_PERIOD + 1] = NONE;
  /* backup_watermark is that of a copy of the log from just before the member's first waiver. */
  byte backup_watermark = NONE;
  bool has_acknowledged;
  bool is_shedding;
  bool has_lost_memory
}
Member members[MEMBER_COUNT];

#define get_watermark(m) min(members[m].started_at, min(members[m].losses[0], now))
#define report_waivers(m) (members[m].backup_watermark == NONE -> NONE : get_watermark(m))
#define is_incomplete(m) (members[m].started_at + hold_time <= now \
  || members[m].general_losses[1] + MAX_HOLD_TIME <= now || members[m].losses[1] <= scheduled_at)
#define count_members(field) (members[0].field + members[1].field + members[2].field)

#define add_interval(log, start_time, tick_count) \
  since = start_time; for (offset : 0 .. tick_count) { members[index].log[offset] = min(members[index].log[offset], since) }; since = 0; offset = 0

/* Missed calls prolong every open interval, whereas a waiver prolongs none. */
inline add_loss(from) {
#ifdef WITHOUT_MERGING
  add_interval(losses, from, period);
  add_interval(general_losses, from, period)
#else
  add_interval(losses, min(from, members[index].losses[0]), period);
  add_interval(general_losses, min(from, members[index].general_losses[0]), period)
#endif
  period = 0
}

inline shift_intervals(tick_count) {
  d_step {
    for (offset : 0 .. MAX_PERIOD) {
      members[index].losses[offset] = (offset + tick_count > MAX_PERIOD -> NONE : members[index].losses[offset + tick_count]);
      members[index].general_losses[offset] = (offset + tick_count > MAX_PERIOD -> NONE : members[index].general_losses[offset + tick_count])
    }
    offset = 0
  }
}

inline deliver_call() {
  members[index].has_acknowledged = true;
  members[index].started_at = get_watermark(index);
#ifdef WITHOUT_FULL_PASS_BUT_ADOPTION /* the call carries the waiver, and the member adopts its interval */
  members[index].started_at = (was_waived -> ESCALATED_AT : members[index].started_at)
#endif
}

#ifdef WITHOUT_EVERY_ACKNOWLEDGEMENT
#define has_quorum (count_members(has_acknowledged) >= 2)
#else
#define has_quorum (count_members(has_acknowledged) >= (was_waived -> MEMBER_COUNT : 2))
#endif

inline advance_provider() {
  if
  :: now >= signs_at -> signs_at = now + SIGNING_INTERVAL;
    for (index : 0 .. MEMBER_COUNT - 1) { members[index].has_acknowledged = false }
  :: else
  fi;
  if
  :: now >= passes_at && !has_quorum -> passes_at = now + PASS_INTERVAL;
    for (index : 0 .. MEMBER_COUNT - 1) {
      if
      :: members[index].is_shedding || members[index].has_acknowledged
#if defined(WITHOUT_FULL_PASS) || defined(WITHOUT_FULL_PASS_BUT_ADOPTION)
      :: was_waived && count_members(is_shedding) == MEMBER_COUNT - 1 /* a sample misses a single member */
#endif
      :: else -> deliver_call()
      fi
    }
  :: else
  fi
}

inline issue_waiver() {
  age = min(now - ESCALATED_AT, MAX_HOLD_TIME); /* flag.pml checks smaller ones */
  if :: is_general = kind != late_renewal :: is_general = false fi; /* a general waiver treats it as a first record */
  if :: period = SIGNING_PERIOD :: period = MAX_PERIOD fi;
  if :: omitted_index = 0 :: waiver_count > 1 -> omitted_index = 1 fi; /* by symmetry */
  for (index : 0 .. MEMBER_COUNT - 1) {
    if
    :: index != omitted_index ->
      members[index].backup_watermark = min(members[index].backup_watermark, get_watermark(index));
      add_interval(losses, now - age, period);
      add_interval(general_losses, (is_general -> now - age : NONE), period)
    :: else
    fi
  }
  if
  :: (is_general && (now - age <= ESCALATED_AT || age == MAX_HOLD_TIME) || now - age <= scheduled_at
#ifdef WITHOUT_AGE_CHECK_OF_RENEWAL
     || kind == renewal && age == MAX_HOLD_TIME
#endif
#ifdef WITHOUT_SCHEDULE_CHECK_OF_RENEWAL
     || kind == late_renewal && now - age <= ESCALATED_AT
#endif
    ) -> was_waived = true; passes_at = now + period;
    for (index : 0 .. MEMBER_COUNT - 1) { members[index].has_acknowledged = false }
  :: else -> goto stop /* a waiver that the provider ignores only adds flags */
  fi;
  age = 0; period = 0; is_general = false; omitted_index = 0
}

/* A member with an old log counts as faulty until it has caught up, so its quorum of replies includes another signer. */
inline restore_member() {
  watermark = (members[index].backup_watermark == NONE -> get_watermark(index) : members[index].backup_watermark);
#ifndef WITHOUT_REPORTED_WAIVERS
  watermark = min(watermark, report_waivers((index + 1) % MEMBER_COUNT));
  watermark = min(watermark, report_waivers((index + 2) % MEMBER_COUNT));
#endif
  members[index].started_at = NONE; members[index].has_lost_memory = true;
  shift_intervals(MAX_PERIOD + 1);
  period = MAX_PERIOD;
#ifdef WITHOUT_EXTENSION_AFTER_RESTART
  period = SIGNING_PERIOD;
#endif
  add_loss(watermark);
  watermark = 0
}

#define allows_fault (fault_count < MAX_FAULT_COUNT && waiver_count > 0)

inline inject_faults() {
  for (index : 0 .. MEMBER_COUNT - 1) {
    if
    :: members[index].is_shedding -> members[index].is_shedding = false
    :: !members[index].is_shedding && allows_fault -> fault_count++; members[index].is_shedding = true
    :: allows_fault -> fault_count++; restore_member()
    :: skip
    fi;
    if
    :: members[index].is_shedding -> period = (members[index].has_lost_memory -> SIGNING_PERIOD : RETRY_PERIOD); add_loss(now)
    :: else
    fi
  }
}

active proctype run_cohort() {
  byte age, period, omitted_index, watermark;
  bool is_general;
  if :: kind = first_record :: kind = renewal :: kind = late_renewal fi;
  do
  :: now == END -> break
  :: atomic { now < END ->
    if
    :: waiver_count < MAX_WAIVER_COUNT -> waiver_count++; issue_waiver()
    :: skip
    fi;
    inject_faults();
    advance_provider();
    assert(now < ESCALATED_AT + hold_time || is_incomplete(0) + is_incomplete(1) + is_incomplete(2) >= 2);
    now++;
    for (index : 0 .. MEMBER_COUNT - 1) {
      shift_intervals(1);
      members[index].has_lost_memory = members[index].has_lost_memory && members[index].losses[0] != NONE
    }
  }
  od;
stop: skip
}
