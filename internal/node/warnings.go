package node

import (
	"fmt"
	"time"

	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/write/provider"
)

// warningList holds conditions that need an operator's attention, although lookups may work.
type warningList []string

func (w *warningList) addWarning(format string, values ...any) {
	*w = append(*w, fmt.Sprintf(format, values...))
}

func (p *Peer) listWarnings(status *Status, now time.Time) []string {
	warnings := warningList{}
	warnings.addNetworkWarnings(status, now)
	if p.admission != nil {
		warnings.addAdmissionWarnings(p.admission.Status())
	}
	if err := p.CheckPublicAddress(); err != nil {
		warnings.addWarning("%v", err)
	}
	if egress := p.endpoint.GetEgress(); egress.IsLinkLimited && status.Mode == ModeServe {
		warnings.addWarning("the uplink carries about %d bit/s, which is less than the bandwidth budget", egress.BitsPerSecond)
	}
	warnings.addSeatWarnings(status)
	for _, registration := range status.Registrations {
		if registration.Lagging {
			warnings.addRenewalWarning(registration)
		}
	}
	if p.provider != nil {
		warnings = append(warnings, p.provider.ListWarnings()...)
	}
	return warnings
}

func (w *warningList) addRenewalWarning(registration provider.RegistrationStatus) {
	expiry := "an unknown time"
	if !registration.ExpiresAt.IsZero() {
		expiry = registration.ExpiresAt.UTC().Format(time.RFC3339)
	}
	w.addWarning("the renewal of topic=%q is %v late; its lease ends at %s", registration.Topic, registration.RenewalLag.Round(time.Second), expiry)
}

func (w *warningList) addNetworkWarnings(status *Status, now time.Time) {
	if status.Generation > 0 && now.After(status.HeaderExpiresAt) {
		w.addWarning("a cohort of generation=%d has expired, and no successor is known", status.Generation)
	}
	if status.CohortSize < status.TargetCohortSize {
		w.addWarning("cohorts have %d seats instead of cohort_size=%d, so they survive fewer liars; the network needs more reachable hosts",
			status.CohortSize, status.TargetCohortSize)
	}
	if status.RelayCount == 1 {
		w.addWarning("all requests pass through one relay, which can make the lookups and writes of its choice fail")
	}
	if status.ClockOffset != 0 {
		w.addWarning("the local clock is wrong and is corrected by offset=%v", status.ClockOffset.Round(time.Millisecond))
	}
}

func (w *warningList) addAdmissionWarnings(admission enrollment.Status) {
	if admission.IsDirectoryUnreachable {
		w.addWarning("the authorities do not answer, so the node cannot advertise a new topic")
	} else if admission.Err != nil {
		w.addWarning("admission failed: %v", admission.Err)
	}
	if admission.IsKeyShared {
		w.addWarning("%v", enrollment.ErrSharedKey)
	}
}

func (w *warningList) addSeatWarnings(status *Status) {
	seats := &status.Cohorts
	if seats.StorageError != "" {
		w.addWarning("the node's seats cannot use the disk: %s", seats.StorageError)
	}
	if seats.StalledSeatCount > 0 {
		w.addWarning("%d of the node's %d seats have no fresh certificate", seats.StalledSeatCount, seats.SeatCount)
	}
	if seats.IncompleteSeatCount > 0 {
		w.addWarning("%d of the node's %d seats are in cohorts that are recovering from an outage", seats.IncompleteSeatCount, seats.SeatCount)
	}
}
