package simulation

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

const blockInterval = 500

// encodedDeal is a beacon.Deal for the single authority. A fresh one would be random, and with it every shuffle.
const encodedDeal = "goFYYKfIx1ySanLN8zjV71qaChTRIGZ/2x/33+Y3jH9adfoE8gLYB307CAe87F56ipJKmRcWZhaehPKtGsB3M+prmitgYaomor/GjuW6YF8NUEu8woMiT7pf" +
	"tMfrj47JX+N3gYFYUHR1lEVS3v/Bg4GQszxc3iAWO55a8Ng1qe6i0+MGAHo5mwNugMkt1ULHJoyx1LuEKav5FAFBr5WhGyE0l1S8rDuP+YZRkWkHcH1tNcajyyjP"

// directory runs the shipped ledger as a single authority.
type directory struct {
	*simulation
	ledger *ledger.Ledger
	signer ledger.Signer
	// batch collects the votes of the next block.
	batch          ledger.Batch
	ticketRequests []ticketRequest
	// outageCount is positive while the directory neither commits blocks nor answers.
	outageCount int

	headers []*epoch.Header
	cohorts map[epoch.CohortID]*cohort
}

type ticketRequest struct {
	claim    ledger.Claim
	onTicket func(*epoch.Ticket)
}

// cohort is the ground truth about one cohort.
type cohort struct {
	*epoch.Cohort
	id epoch.CohortID
	// header created the cohort.
	header     *epoch.Header
	nodes      []*node // by seat
	lyingSeats []int
}

func startDirectory(s *simulation) *directory {
	d := &directory{
		simulation: s,
		signer:     ledger.Signer{SigningKey: fixture.DeriveKey("authority", 0), DecryptionKey: beacon.DecryptionKey{1}},
		cohorts:    map[epoch.CohortID]*cohort{},
	}
	authority := epoch.Authority{
		Key:           record.GetPublicKey(d.signer.SigningKey),
		Address:       getAddress(0),
		EncryptionKey: d.signer.DecryptionKey.DeriveEncryptionKey(),
	}
	// The name makes the network ID, and therefore the shuffles, depend on the seed.
	s.genesis = &epoch.Genesis{Version: epoch.GenesisVersion, ProtocolVersion: s.plan.ProtocolVersion, Name: fmt.Sprint("seed-", s.plan.Seed), Authorities: []epoch.Authority{authority}, Parameters: buildParameters(&s.plan)}
	requireSuccess(s.genesis.Finalize())
	requireSuccess(codec.Decode(must(base64.StdEncoding.DecodeString(encodedDeal)), &d.batch.Deal))
	d.ledger = ledger.New(s.genesis)
	s.schedule(0, d.commitBlock)
	return d
}

func buildParameters(plan *Plan) epoch.Parameters {
	parameters := epoch.LocalParameters()
	parameters.CohortSize = plan.CohortSize
	parameters.CohortCount = plan.CohortCount
	parameters.CohortCapacity = plan.CohortCapacity
	parameters.SplitThreshold = plan.SplitThreshold
	parameters.MinRosterSize = plan.PeerCount
	parameters.ReplicaPoolSize = 0
	parameters.EpochDuration = plan.EpochDuration
	parameters.HeaderLifetime = plan.HeaderLifetime
	parameters.DefaultLease = plan.MaxLease
	parameters.MaxLease = plan.MaxLease
	return parameters
}

func newClaim(key ed25519.PrivateKey) ledger.Claim {
	return ledger.Claim{Key: record.GetPublicKey(key), Address: getAddress(0).Addr(), Versions: epoch.GetSupportedVersions()}
}

func (d *directory) addToRoster(n *node) {
	claim := newClaim(n.keys.Identity)
	claim.SeatKey = new(n.keys.Seat.PublicKey())
	d.batch.Claims = append(d.batch.Claims, claim)
	d.batch.Presence = append(d.batch.Presence, rules.PresenceVote{Key: claim.Key, Address: getAddress(n.index)})
}

func (d *directory) removeFromRoster(n *node) {
	d.batch.Presence = append(d.batch.Presence, rules.PresenceVote{Key: record.GetPublicKey(n.keys.Identity)})
}

// requestTicket calls onTicket once the ledger grants key a ticket for topic.
func (d *directory) requestTicket(key ed25519.PrivateKey, topic record.TopicID, unitCount int, onTicket func(*epoch.Ticket)) {
	claim := newClaim(key)
	claim.Topic = &topic
	claim.UnitCount = uint8(unitCount)
	d.ticketRequests = append(d.ticketRequests, ticketRequest{claim, onTicket})
}

func (d *directory) releaseTicket(key ed25519.PrivateKey, topic record.TopicID) {
	claim := newClaim(key)
	claim.Topic = &topic
	d.batch.Claims = append(d.batch.Claims, claim)
}

// reportWrite makes the ledger remember the content version of signed.
func (d *directory) reportWrite(key ed25519.PrivateKey, signed record.Record) {
	claim := newClaim(key)
	claim.Topic, claim.WithdrawnAt = new(signed.Topic()), signed.ChangedAt()
	if !signed.IsWithdrawal() {
		claim.UnitCount = 1
	}
	d.batch.Claims = append(d.batch.Claims, claim)
}

func (d *directory) commitBlock() {
	d.schedule(blockInterval, d.commitBlock)
	if d.outageCount > 0 {
		return
	}
	for _, request := range d.ticketRequests {
		if len(d.batch.Claims) < rules.MaxClaimCount && d.ledger.EvaluateClaim(&request.claim) == message.OutcomePending {
			d.batch.Claims = append(d.batch.Claims, request.claim)
		}
	}
	deal := d.batch.Deal
	requireSuccess(d.signer.AddContributions(d.ledger, &d.batch))
	d.batch.Deal = deal
	var transactions [][]byte
	if !d.batch.IsEmpty() {
		transactions = append(transactions, d.signer.SignBatch(d.ledger, &d.batch))
	}
	d.batch = ledger.Batch{}
	d.ledger.ExecuteBlock(d.now, transactions)
	d.issueTickets()
	if latest := d.ledger.GetLatestHeader(); latest != nil && latest.Generation > d.getLatestGeneration() {
		d.publishHeader(new(*latest))
	}
}

func (d *directory) issueTickets() {
	requests := d.ticketRequests
	d.ticketRequests = nil
	for _, request := range requests {
		claim := &request.claim
		if d.ledger.EvaluateClaim(claim) != message.OutcomeGranted || d.now < d.ledger.GetIssueTime(claim) {
			d.ticketRequests = append(d.ticketRequests, request)
			continue
		}
		ticket := d.ledger.GetTicket(claim)
		digest := ticket.ComputeDigest(d.genesis.NetworkID(), claim.Key, *claim.Topic)
		ticket.Signatures = append(ticket.Signatures, epoch.SignAsAuthority(0, d.signer.SigningKey, digest))
		request.onTicket(ticket)
	}
}

func (d *directory) publishHeader(header *epoch.Header) {
	d.recordLayoutChange(d.findHeader(header.Generation-1), header)
	d.result.Coverage[fmt.Sprint("protocol version ", header.ProtocolVersion)]++
	d.headers = append(d.headers, header)
	for index, descriptor := range d.ledger.GetDescriptors(header) {
		if header.IsCreatorOf(index) {
			d.addCohort(header, must(header.VerifyDescriptor(index, descriptor)))
		}
	}
	for _, n := range d.nodes {
		if p := n.process; p != nil {
			p.schedule(d.network.drawRoundTrip(), p.receiveAnnouncement)
		}
	}
}

func (d *directory) recordLayoutChange(previous, header *epoch.Header) {
	name := "header"
	switch {
	case previous == nil:
	case len(header.Layout.Splits) > len(previous.Layout.Splits):
		name = "header: split"
	case len(header.Layout.Splits) < len(previous.Layout.Splits):
		name = "header: merge"
	case len(header.Cohorts) != len(previous.Cohorts):
		name = "header: cohort count"
	default:
		name = "header: rotation"
	}
	d.recordEvent(name, "generation=%d activatesAt=%d cohortCount=%d splits=%v", header.Generation, header.ActivatesAt-startTime, len(header.Cohorts), header.Layout.Splits)
}

func (d *directory) addCohort(header *epoch.Header, verified *epoch.Cohort) {
	c := &cohort{Cohort: verified, id: header.GetCohortID(verified.Index), header: header}
	var nodeIndexes []int
	for seat, member := range verified.Members {
		n := d.findNode(member.Address)
		c.nodes = append(c.nodes, n)
		nodeIndexes = append(nodeIndexes, n.index)
		if n.isLiar {
			c.lyingSeats = append(c.lyingSeats, seat)
		}
	}
	d.cohorts[c.id] = c
	d.recordEvent("cohort", "id=%s termEndsAt=%d nodes=%v lyingSeats=%v", c.id, header.FindCohortInfo(c.id).Term.EndsAt-startTime, nodeIndexes, c.lyingSeats)
	d.monitor.addCohort(c)
	d.coalition.addCohort(c)
}

func (d *directory) getLatestGeneration() uint64 { return uint64(len(d.headers)) }

// findHeader returns the header of generation, or nil.
func (d *directory) findHeader(generation uint64) *epoch.Header {
	if generation < 1 || generation > d.getLatestGeneration() {
		return nil
	}
	return d.headers[generation-1]
}

// findActiveHeader returns the header in force, or nil.
func (d *directory) findActiveHeader() *epoch.Header {
	for _, header := range slices.Backward(d.headers) {
		if header.ActivatesAt <= d.now {
			return header
		}
	}
	return nil
}

// isReachableFrom reports whether the directory answers client.
func (d *directory) isReachableFrom(client *endpoint) bool {
	return d.outageCount == 0 && d.network.canReach(nil, client) && d.network.canReach(client, nil)
}
