package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
)

// Outcome is the result of a Check.
type Outcome string

// Values of Check.Outcome. A check is skipped if it does not apply or its precondition failed.
const (
	OutcomePassed  Outcome = "passed"
	OutcomeFailed  Outcome = "failed"
	OutcomeSkipped Outcome = "skipped"
)

// CheckReport holds every check, in dependency order.
type CheckReport struct {
	Checks []Check `json:"checks"`
}

// Check is one diagnostic. A failed one has a Fix.
type Check struct {
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	Fix     string  `json:"fix,omitempty"`
}

// conclude returns c with an outcome and a formatted detail. It keeps Fix only for a failure.
func (c Check) conclude(outcome Outcome, format string, arguments ...any) Check {
	c.Outcome, c.Detail = outcome, fmt.Sprintf(format, arguments...)
	if outcome != OutcomeFailed {
		c.Fix = ""
	}
	return c
}

// RunChecks implements Service.
func (l *Local) RunChecks(ctx context.Context) (*CheckReport, error) {
	bootstrap := l.checkBootstrap(ctx)
	hasHeader := bootstrap.Outcome == OutcomePassed
	checks := []Check{bootstrap, l.checkClock(ctx, hasHeader), l.checkCohorts(ctx, hasHeader)}
	status := l.peer.Status()
	return &CheckReport{Checks: append(checks, l.checkTicket(&status), checkReachability(&status), checkRenewals(&status))}, nil
}

func (l *Local) checkBootstrap(ctx context.Context) Check {
	genesis := l.peer.Genesis()
	check := Check{Name: "bootstrap", Fix: fmt.Sprintf(
		"Allow outbound UDP to the authorities %v, or name a running peer with --bootstrap. A new network starts once %d reachable peers have joined.",
		genesis.ListAuthorityAddresses(l.peer.Resolver().GetLatestHeader()), genesis.Parameters.MinRosterSize)}
	header, err := l.resolveHeader(ctx)
	if err != nil {
		return check.conclude(OutcomeFailed, "%v", err)
	}
	return check.conclude(OutcomePassed, "generation %d is valid until %s", header.Generation, convertTime(header.ExpiresAt).Format(time.RFC3339))
}

func (l *Local) checkClock(ctx context.Context, hasHeader bool) Check {
	check := Check{Name: "clock", Fix: "Synchronize the system clock with NTP, for example with 'timedatectl set-ntp true'."}
	if !hasHeader {
		return check.conclude(OutcomeSkipped, "no peers are known to compare with")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch offset, err := l.peer.CheckClock(ctx); {
	case err != nil:
		check.Fix = "Allow outbound UDP to all ports. " + check.Fix
		return check.conclude(OutcomeFailed, "%v", err)
	case offset.Abs() >= epoch.ClockAllowance*time.Millisecond:
		return check.conclude(OutcomeFailed, "the system clock is wrong; the node corrects it by %s", offset.Round(time.Millisecond))
	default:
		return check.conclude(OutcomePassed, "within %d ms of the network", epoch.ClockAllowance)
	}
}

func (l *Local) checkCohorts(ctx context.Context, hasHeader bool) Check {
	check := Check{Name: "cohorts", Fix: "Allow outbound UDP to all ports. If other hosts see the same, too many members are offline; the next epoch replaces them."}
	if !hasHeader {
		return check.conclude(OutcomeSkipped, "no cohorts are known")
	}
	list, err := l.ListCohorts(ctx)
	if err != nil {
		return check.conclude(OutcomeFailed, "%v", err)
	}
	cohortCount := len(list.Cohorts)
	if failed := slices.DeleteFunc(list.Cohorts, func(cohort Cohort) bool { return cohort.Status == StatusComplete }); len(failed) > 0 {
		return check.conclude(OutcomeFailed, "%d of %d have no fresh, complete certificate; cohort %d: %s", len(failed), cohortCount, failed[0].Index, failed[0].Reason)
	}
	return check.conclude(OutcomePassed, "%d of %[1]d have a fresh, complete certificate", cohortCount)
}

func (l *Local) checkTicket(status *node.Status) Check {
	check := Check{Name: "ticket", Fix: "Allow outbound UDP to the authorities. If they require an invitation or report a key limit, ask the operator for one and pass it with --invitation."}
	switch {
	case status.Mode == node.ModeSeek:
		return check.conclude(OutcomeSkipped, "seeking needs no admission")
	case !status.Admitted || status.AdmissionError != "" || l.peer.Now().After(status.TicketExpiresAt):
		return check.conclude(OutcomeFailed, "%s", cmp.Or(status.AdmissionError, "the node has no current admission"))
	default:
		return check.conclude(OutcomePassed, "admitted until %s", status.TicketExpiresAt.UTC().Format(time.RFC3339))
	}
}

func checkReachability(status *node.Status) Check {
	check := Check{Name: "reachability", Fix: fmt.Sprintf(
		"Open or forward UDP port %d, and set --public-address if the forwarded port differs. Or use --mode provide, which advertises without serving.",
		status.ListenAddress.Port())}
	switch {
	case status.Mode != node.ModeServe:
		return check.conclude(OutcomeSkipped, "mode %s accepts no requests", status.Mode)
	case !status.Admitted:
		return check.conclude(OutcomeSkipped, "the authorities probe only admitted nodes")
	case !status.Reachable:
		return check.conclude(OutcomeFailed, "the authorities have not reached %s, so the node gets no seat", status.PublicAddress)
	default:
		return check.conclude(OutcomePassed, "the authorities reach %s", status.PublicAddress)
	}
}

func checkRenewals(status *node.Status) Check {
	check := Check{Name: "renewal", Fix: "Fix any failed check above; the node keeps retrying. A longer --lease tolerates longer outages."}
	if len(status.Registrations) == 0 {
		return check.conclude(OutcomeSkipped, "the node advertises no topic")
	}
	for _, registration := range convertAll(status.Registrations, newRegistration) {
		if registration.State != StateSaved {
			return check.conclude(OutcomeFailed, "topic %q is %s: %s", registration.Topic, registration.State, cmp.Or(registration.LastError, "no receipt yet"))
		}
	}
	return check.conclude(OutcomePassed, "every registration is saved, with a renewal lag of %s", status.Writes.RenewalLag.Round(time.Millisecond))
}
