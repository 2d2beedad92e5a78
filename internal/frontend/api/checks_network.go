package api

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node"
)

const (
	upgradeFix   = "Install the cohortnet release that the network's operators name."
	directoryFix = "The fault is not on this host. The operators find its cause with 'cohortnet authority status'."
)

// directoryProbe holds one request's outcome for each authority.
type directoryProbe []node.AuthorityProbe

// countOutcomes returns the number of requests whose error matches target, which can be nil.
func (d directoryProbe) countOutcomes(target error) (count int) {
	for _, probe := range d {
		if errors.Is(probe.Err, target) {
			count++
		}
	}
	return count
}

func (d directoryProbe) hasQuorum() bool {
	return d.countOutcomes(nil) >= certificate.ComputeQuorumSize(len(d))
}

func (d directoryProbe) listFailedAddresses() (addresses []netip.AddrPort) {
	for _, probe := range d {
		if probe.Err != nil {
			addresses = append(addresses, probe.Address)
		}
	}
	return addresses
}

func (d directoryProbe) checkAuthorities(genesis *epoch.Genesis, reachesCohorts bool) Check {
	check, answerCount := Check{Name: "authorities"}, d.countOutcomes(nil)
	switch {
	case d.hasQuorum():
		return check.markPassed("%d of %d answer", answerCount, len(d))
	case d.countOutcomes(rpc.ErrWrongNetwork) > answerCount:
		detail := fmt.Sprintf("the authorities belong to another network than that of the genesis file (%.16s)", genesis.NetworkID())
		if err := record.CheckSpelling("name", genesis.Name); err != nil {
			detail += "; its " + err.Error()
		}
		return check.markFailed("Get the network's genesis file again. Changing any of its values makes it another network.", "%s", detail)
	case d.countOutcomes(codec.ErrMalformed) > answerCount:
		return check.markFailed(upgradeFix, "the authorities do not understand the requests of this version")
	case answerCount > 0 || reachesCohorts:
		return check.markFailed("Tell the operators of those authorities. Lookups and renewals continue for a while without them.",
			"only %d of %d answer; no answer from %v", answerCount, len(d), d.listFailedAddresses())
	default:
		return check.markFailed("Run this check on another host. If it passes there, allow outbound UDP here. Otherwise the authorities are down, "+
			"run an incompatible version of cohortnet, or have moved and published a new genesis file.", "no answer from %v", d.listFailedAddresses())
	}
}

func (l *Local) checkBootstrap(headerErr error, directory directoryProbe) Check {
	check, latest := Check{Name: "bootstrap"}, l.peer.Resolver().GetLatestView()
	switch {
	case headerErr == nil:
		return check.markPassed("generation %d is valid until %s", latest.Generation, convertTime(latest.ExpiresAt).Format(time.RFC3339))
	case directory.countOutcomes(rpc.ErrWrongNetwork) > directory.countOutcomes(nil):
		return check.markSkipped("the genesis file is that of another network")
	case !directory.hasQuorum():
		return check.markFailed("Fix the check above, or name a running peer with --bootstrap.", "no peer supplies an active header")
	case latest == nil:
		return check.markFailed("Start more nodes that the authorities can reach. 'cohortnet authority status' counts them.",
			"the network has not started: it needs min_roster_size=%d reachable hosts", l.peer.Genesis().Parameters.MinRosterSize)
	case l.peer.Now().UnixMilli() < latest.ActivatesAt:
		return check.markFailed("Wait until then.", "generation %d starts at %s", latest.Generation, convertTime(latest.ActivatesAt).Format(time.RFC3339))
	case l.peer.Now().UnixMilli() < latest.ExpiresAt:
		return check.markFailed("Run this check again. If it fails again, check this host's DNS and connection.", "generation %d arrived too late: %v", latest.Generation, headerErr)
	default:
		return check.markFailed(directoryFix, "the authorities have issued no header since generation %d, which expired at %s",
			latest.Generation, convertTime(latest.ExpiresAt).Format(time.RFC3339))
	}
}

func (l *Local) checkVersion() Check {
	check, latest := Check{Name: "version"}, l.peer.Resolver().GetLatestView()
	if latest == nil {
		return check.markSkipped("no header is known")
	}
	if err := epoch.CheckProtocolVersion(latest.ProtocolVersion); err != nil {
		return check.markFailed(upgradeFix, "%v", err)
	}
	return check.markPassed("the network runs protocol version %d", latest.ProtocolVersion)
}

func (l *Local) checkClock(ctx context.Context, hasHeader bool) Check {
	check := Check{Name: "clock"}
	if !hasHeader {
		return check.markSkipped("no peers are known to compare with")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch offset, err := l.peer.CheckClock(ctx); {
	case err != nil:
		return check.markFailed("The node reads the time from the authorities or a cohort, over a round trip below 1 s. Fix those checks first.", "%v", err)
	case offset.Abs() >= epoch.ClockAllowance*time.Millisecond:
		return check.markFailed("Synchronize the system clock with NTP, for example with 'timedatectl set-ntp true'.",
			"the system clock is wrong; the node corrects it by %s", offset.Round(time.Millisecond))
	default:
		return check.markPassed("within %d ms of the network", epoch.ClockAllowance)
	}
}

func (l *Local) checkCohorts(ctx context.Context, hasHeader bool) Check {
	const stallFix = "Too many members are offline or were until recently. The cohort recovers once they return or the authorities replace them."
	check := Check{Name: "cohorts"}
	if !hasHeader {
		return check.markSkipped("no cohorts are known")
	}
	list, err := l.ListCohorts(ctx)
	if err != nil {
		return check.markFailed(directoryFix, "%v", err)
	}
	cohortCount, fix := len(list.Cohorts), "The fault is not on this host. "+stallFix
	if !slices.ContainsFunc(list.Cohorts, func(cohort Cohort) bool { return cohort.Status != StatusRefused }) {
		fix = "If this check passes on another host, allow outbound UDP to all ports here. Otherwise: " + stallFix
	}
	if failed := slices.DeleteFunc(list.Cohorts, func(cohort Cohort) bool { return cohort.Status == StatusComplete }); len(failed) > 0 {
		return check.markFailed(fix, "%d of %d have no fresh, complete certificate; cohort %d: %s", len(failed), cohortCount, failed[0].Index, failed[0].Reason)
	}
	return check.markPassed("%d of %[1]d have a fresh, complete certificate", cohortCount)
}
