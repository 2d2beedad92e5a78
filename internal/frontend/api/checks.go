package api

import (
	"context"
	"fmt"
	"sync"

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

func (c Check) markPassed(format string, arguments ...any) Check {
	return Check{Name: c.Name, Outcome: OutcomePassed, Detail: fmt.Sprintf(format, arguments...)}
}

func (c Check) markSkipped(format string, arguments ...any) Check {
	return Check{Name: c.Name, Outcome: OutcomeSkipped, Detail: fmt.Sprintf(format, arguments...)}
}

func (c Check) markFailed(fix, format string, arguments ...any) Check {
	return Check{Name: c.Name, Outcome: OutcomeFailed, Detail: fmt.Sprintf(format, arguments...), Fix: fix}
}

// RunChecks implements Service.
func (l *Local) RunChecks(ctx context.Context) (*CheckReport, error) {
	var directory directoryProbe
	var headerErr, admissionErr error
	var probes sync.WaitGroup
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probes.Go(func() { directory = l.peer.ProbeAuthorities(ctx, probeTimeout) })
	probes.Go(func() { _, headerErr = l.peer.Resolver().ResolveActiveView(probeContext) })
	if l.peer.Status().Mode != node.ModeSeek {
		probes.Go(func() { admissionErr = l.peer.CheckAdmission(probeContext) })
	}
	probes.Wait()

	if l.peer.Resolver().GetActiveView(l.peer.Now().UnixMilli()) != nil {
		headerErr = nil // It can arrive after the probe's timeout.
	}
	hasHeader := headerErr == nil
	clock, cohorts := l.checkClock(ctx, hasHeader), l.checkCohorts(ctx, hasHeader)
	authorities := directory.checkAuthorities(l.peer.Genesis(), cohorts.Outcome == OutcomePassed)
	status := l.peer.Status()
	return &CheckReport{Checks: []Check{
		authorities, l.checkBootstrap(headerErr, directory), l.checkVersion(), clock, cohorts,
		checkTicket(&status, admissionErr, directory), checkIdentity(&status, admissionErr), l.checkDisk(&status),
		l.checkReachability(&status, directory), l.checkSocket(&status), checkRenewals(&status),
	}}, nil
}
