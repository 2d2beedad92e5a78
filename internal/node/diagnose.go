package node

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/storage"
)

const (
	diskProbeFile = "disk-probe"
	// diskProbeSize exceeds what a file system can store without allocating blocks.
	diskProbeSize = 64 << 10
)

// AuthorityProbe is the outcome of one request to an authority.
type AuthorityProbe struct {
	Address netip.AddrPort
	Err     error
}

// ProbeAuthorities sends one request, of at most timeout, to each of the latest known authorities. If
// the peer learns of other authorities meanwhile, it probes those instead.
func (p *Peer) ProbeAuthorities(ctx context.Context, timeout time.Duration) []AuthorityProbe {
	known := p.resolver.GetAuthorities()
	probes := p.probeAuthoritySet(ctx, known, timeout)
	if current := p.resolver.GetAuthorities(); !slices.Equal(current, known) {
		return p.probeAuthoritySet(ctx, current, timeout)
	}
	return probes
}

func (p *Peer) probeAuthoritySet(ctx context.Context, authorities epoch.AuthoritySet, timeout time.Duration) []AuthorityProbe {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	query := &message.ResolveRequest{KnownGeneration: p.resolver.GetLatestGeneration(), Padding: p.resolver.PrependHeaderQuery(nil)}
	probes := make([]AuthorityProbe, len(authorities))
	var calls sync.WaitGroup
	for index, authority := range authorities {
		calls.Go(func() {
			response, err := rpc.Resolve.Call(ctx, p.client, authority.Address, query)
			if err == nil {
				err = p.resolver.AddHeaders(response.Headers)
			}
			probes[index] = AuthorityProbe{authority.Address, err}
		})
	}
	calls.Wait()
	return probes
}

// CheckAdmission asks the authorities whether they admit the peer now, and checks that its invitation can
// renew the admission. The errors are those of package enrollment. It requires a mode other than ModeSeek.
func (p *Peer) CheckAdmission(ctx context.Context) error {
	if err := p.admission.CheckAdmission(ctx); err != nil {
		return err
	}
	if invitation, err := enrollment.ParseInvitation(p.config.Invitation); err == nil && invitation.Grant.ExpiresAt < p.Now().UnixMilli() {
		return fmt.Errorf("%w: it expired at %s", enrollment.ErrInvalidInvitation, time.UnixMilli(invitation.Grant.ExpiresAt).UTC().Format(time.RFC3339))
	}
	return nil
}

// CheckDisk writes and removes a file in the data directory. It requires a mode other than ModeSeek.
func (p *Peer) CheckDisk() error {
	p.diskProbeMutex.Lock()
	defer p.diskProbeMutex.Unlock()
	path := p.config.getPath(diskProbeFile)
	if err := storage.WriteFile(p.config.FS, path, make([]byte, diskProbeSize)); err != nil {
		return err
	}
	return p.config.FS.Remove(path)
}

// CopyDetection is the evidence by which a node recognizes a restored backup of its registrations.
type CopyDetection string

// Values of CopyDetection. A file ID can miss a copy, or take the original for one.
const (
	CopyDetectionBirthTime CopyDetection = "birth_time"
	CopyDetectionFileID    CopyDetection = "file_id"
)

// GetCopyDetection returns what the data directory's file system offers, or "" if the peer stores no registration there.
func (p *Peer) GetCopyDetection() CopyDetection {
	switch {
	case p.config.Mode == ModeSeek:
		return ""
	case storage.ReadBirthTime(p.config.FS, p.config.Directory) != 0:
		return CopyDetectionBirthTime
	case storage.ReadFileID(p.config.FS, p.config.Directory) != 0:
		return CopyDetectionFileID
	default:
		return ""
	}
}

// CheckPublicAddress compares Config.PublicAddress with the IP address that the authorities last observed.
func (p *Peer) CheckPublicAddress() error {
	if p.admission == nil {
		return nil
	}
	configured, observed := p.config.PublicAddress.Addr().Unmap(), p.admission.Status().ObservedAddress.Addr()
	if configured.BitLen() == observed.BitLen() && configured != observed {
		return fmt.Errorf("the public address is set to %s, but the authorities see this node at %s", p.config.PublicAddress, observed)
	}
	return nil
}

// CheckReceiveBuffer is transport.Endpoint.CheckReceiveBuffer.
func (p *Peer) CheckReceiveBuffer() error { return p.endpoint.CheckReceiveBuffer() }
