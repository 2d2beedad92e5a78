package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

// checkTicket judges admissionErr, the result of node.Peer.CheckAdmission.
func checkTicket(status *node.Status, admissionErr error, directory directoryProbe) Check {
	const invitationFix = "Ask the network's operators for an invitation, and pass it with --invitation."
	check := Check{Name: "ticket"}
	switch {
	case status.Mode == node.ModeSeek:
		return check.markSkipped("seeking needs no admission")
	case admissionErr == nil, errors.Is(admissionErr, enrollment.ErrSharedKey):
		return check.markPassed("the authorities admit this node")
	case errors.Is(admissionErr, enrollment.ErrKeyLimit):
		return check.markFailed("Reuse the data directory of a stopped node, or wait until its admission expires. Or: "+invitationFix, "%v", admissionErr)
	case errors.Is(admissionErr, enrollment.ErrInvalidInvitation):
		return check.markFailed(invitationFix, "%v", admissionErr)
	case errors.Is(admissionErr, enrollment.ErrBanned):
		return check.markFailed("Ask the network's operators to lift the ban, or for a new invitation.", "%v", admissionErr)
	case !directory.hasQuorum():
		return check.markSkipped("too few authorities answer")
	default:
		return check.markFailed("A new node first solves a puzzle, so repeat the check in a minute. If it still fails, ask the operators to run 'cohortnet authority status'. "+
			"A node whose NAT shows each authority another IP address needs --invitation.",
			"the admission is pending: %v", admissionErr)
	}
}

func checkIdentity(status *node.Status, admissionErr error) Check {
	check := Check{Name: "identity"}
	switch {
	case status.Mode == node.ModeSeek:
		return check.markSkipped("seeking needs no identity")
	case errors.Is(admissionErr, enrollment.ErrSharedKey):
		return check.markFailed("Stop one of the two nodes and give it an empty data directory. They overwrite each other's registrations.", "%v", admissionErr)
	case admissionErr != nil:
		return check.markSkipped("the authorities compare only admitted nodes")
	default:
		return check.markPassed("the authorities see no other node with this key")
	}
}

// FileIDNotice explains node.CopyDetectionFileID.
const FileIDNotice = "without birth times, only file IDs show a restored backup; a file system that reuses them can hide one"

func (l *Local) checkDisk(status *node.Status) Check {
	const fix = "Free space on the data directory's disk, or make it writable. Until then the node stores no new registration and casts no vote."
	check := Check{Name: "disk"}
	if status.Mode == node.ModeSeek {
		return check.markSkipped("seeking needs no disk")
	}
	if err := l.peer.CheckDisk(); err != nil {
		return check.markFailed(fix, "%v", err)
	}
	if status.Cohorts.StorageError != "" {
		return check.markFailed(fix, "%s", status.Cohorts.StorageError)
	}
	if l.peer.GetCopyDetection() == node.CopyDetectionFileID {
		return check.markPassed("the data directory is writable, but %s", FileIDNotice)
	}
	return check.markPassed("the data directory is writable")
}

func (l *Local) checkReachability(status *node.Status, directory directoryProbe) Check {
	check := Check{Name: "reachability"}
	switch addressErr := l.peer.CheckPublicAddress(); {
	case addressErr != nil:
		return check.markFailed("Correct or remove --public-address. Registrations without --address carry it.", "%v", addressErr)
	case status.Mode != node.ModeServe:
		return check.markSkipped("mode %s accepts no requests", status.Mode)
	case !status.Admitted || !directory.hasQuorum():
		return check.markSkipped("only running authorities probe a node, after admitting it")
	case status.RelayCount > 0:
		return check.markSkipped("the host lacks the network's IP version, so it uses %d relays and gets no seat", status.RelayCount)
	case !status.Reachable:
		fix := fmt.Sprintf("Open or forward UDP port %d, and set --public-address if the forwarded port differs. Or enable NAT-PMP or UPnP on the router. "+
			"Or use --mode provide, which advertises without serving.",
			status.ListenAddress.Port())
		return check.markFailed(fix, "the authorities have not reached %s, so the node gets no seat", status.PublicAddress)
	default:
		return check.markPassed("the authorities reach %s", status.PublicAddress)
	}
}

// checkSocket passes with a small receive buffer, which is the default of most systems and only costs throughput.
func (l *Local) checkSocket(status *node.Status) Check {
	check := Check{Name: "socket"}
	if status.Mode != node.ModeServe {
		return check.markSkipped("mode %s receives no bursts of requests", status.Mode)
	}
	if err := l.peer.CheckReceiveBuffer(); err != nil {
		return check.markPassed("usable, but %v", err)
	}
	return check.markPassed("the UDP receive buffer has its full size")
}

func checkRenewals(status *node.Status) Check {
	check := Check{Name: "renewal"}
	if len(status.Registrations) == 0 {
		return check.markSkipped("the node advertises no topic")
	}
	for _, registration := range convertAll(status.Registrations, newRegistration) {
		if registration.State != StateSaved {
			return check.markFailed("Fix any failed check above; the node keeps retrying. A longer --lease tolerates longer outages.",
				"topic %q is %s: %s", registration.Topic, registration.State, cmp.Or(registration.LastError, "no receipt yet"))
		}
	}
	return check.markPassed("every registration is saved, with a renewal lag of %s", status.Writes.RenewalLag.Round(time.Millisecond))
}
