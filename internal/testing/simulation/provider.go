package simulation

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/testing/fixture"
)

var errRefused = errors.New("the seat refused the write")

// provider drives the shipped registration of one key and topic.
type provider struct {
	*endpoint
	simulation   *simulation
	key          ed25519.PrivateKey
	history      *writeHistory
	clockOffset  int64
	resolver     *resolver
	registration *registration.Registration
	alarm        alarm

	lease            int64
	content          record.Content
	isStopped        bool
	isAwaitingTicket bool
	isAttacker       bool
	// escalated is the last record that an attacker sent to all members.
	escalated []byte
	// unsaved is the first record that the provider signed after its last receipt, at unsavedSince, or nil.
	unsaved      *record.Record
	unsavedSince int64
	// onSignature and onConfirmation can be nil.
	onSignature    func(record.Record)
	onConfirmation func(*registration.Confirmation)
}

func (s *simulation) startProviders() {
	for range s.plan.AttackerKeyCount {
		p := s.addProvider(s.topics[0])
		p.isAttacker = true
		p.lease = s.plan.MaxLease
		s.schedule(warmUpDuration+drawBetween(s.random, 0, 20_000), p.advertise)
	}
	for index := range s.plan.SteadyProviderCount {
		p := s.addProvider(s.topics[index%len(s.topics)])
		p.lease = s.plan.SteadyLease
		s.schedule(drawBetween(s.random, 0, 18_000), p.advertise)
	}
	for range s.plan.ProviderCount {
		p := s.addProvider(drawElement(s.random, s.topics...))
		s.schedule(drawBetween(s.random, 0, drawElement(s.random, 10_000, 10_000, s.plan.Duration)), func() {
			p.advertise()
			if s.random.IntN(3) == 0 {
				p.scheduleChange()
			}
		})
	}
}

// addFloodKeys returns idle providers whose records have nearly the maximum length.
func (s *simulation) addFloodKeys() (flood []*provider) {
	var tags []string
	for index := range record.MaxTagCount {
		tags = append(tags, fmt.Sprintf("%0*d", record.MaxTagLength, index))
	}
	for range s.plan.FloodKeyCount {
		p := s.addProvider(s.topics[0])
		p.content.Tags = tags
		flood = append(flood, p)
	}
	return flood
}

func (s *simulation) addProvider(topic record.TopicID) *provider {
	p := &provider{
		endpoint:    &endpoint{index: len(s.providers)},
		simulation:  s,
		key:         fixture.DeriveKey("provider", len(s.providers)),
		clockOffset: s.drawClockOffset(),
		lease:       drawElement(s.random, s.genesis.Parameters.MinLease, s.plan.MaxLease),
	}
	p.history = s.monitor.addHistory(fmt.Sprint("provider=", p.index), p.key, topic)
	p.resolver = newResolver(s, p.endpoint, 0, p.advance)
	p.resetRegistration()
	s.providers = append(s.providers, p)
	p.checkIn()
	return p
}

func (p *provider) resetRegistration() {
	s := p.simulation
	p.registration = registration.New(registration.Config{
		Genesis: s.genesis, Key: p.key, Topic: p.history.topic, Directory: p.resolver, Uplink: registration.NewUplink(escalationBitRate), Seed: s.random.Uint64(),
	})
}

func (p *provider) checkIn() {
	p.resolver.refreshHeaders()
	p.simulation.schedule(p.simulation.drawCheckInDelay(), p.checkIn)
}

// advertise saves new content, and renews it.
func (p *provider) advertise() {
	p.content.Capacity++
	p.content.ExpiresAt, p.content.ChangedAt = p.lease, p.simulation.now+p.clockOffset
	p.isStopped = false
	requireSuccess(p.registration.SetContent(p.content))
	p.requestTicket()
}

func (p *provider) withdraw() {
	p.history.stopTrying()
	p.isStopped = false
	p.content.ExpiresAt = 0
	requireSuccess(p.registration.SetContent(record.Content{ChangedAt: p.simulation.now + p.clockOffset}))
	p.advance()
}

// stop lets the lease lapse.
func (p *provider) stop() {
	p.history.stopTrying()
	p.isStopped = true
	p.unsaved = nil
}

func (p *provider) scheduleChange() {
	s := p.simulation
	s.schedule(drawBetween(s.random, 1_000, drawElement[int64](s.random, 10_000, 45_000)), func() {
		drawElement(s.random, p.advertise, p.advertise, p.withdraw, p.stop)()
		p.scheduleChange()
	})
}

func (p *provider) requestTicket() {
	if p.isAwaitingTicket {
		return
	}
	p.isAwaitingTicket = true
	p.simulation.directory.requestTicket(p.key, p.history.topic, p.registration.GetUnitCount(), func(ticket *epoch.Ticket) {
		p.isAwaitingTicket = false
		p.registration.SetTicket(ticket)
		p.resolver.refreshHeaders()
		if p.content.ExpiresAt > 0 && !p.isStopped {
			p.history.startTrying(p.simulation.now)
		}
		p.advance()
	})
}

func (p *provider) advance() {
	if p.isStopped {
		return
	}
	s, localTime := p.simulation, p.simulation.now+p.clockOffset
	output := p.registration.Advance(localTime)
	p.alarm.set(&s.eventQueue, output.Deadline-localTime, p.advance)
	for _, signed := range output.Signed {
		s.recordEvent("record issued", "%v", s.monitor.observeIssue(p.history, signed))
		if p.onSignature != nil {
			p.onSignature(signed)
		}
		if p.unsaved == nil {
			p.unsaved = &signed
			p.unsavedSince = s.now
		}
	}
	for _, call := range output.Calls {
		p.sendCall(call)
		if p.isAttacker {
			p.escalateRecord(*call.Request)
		}
	}
	if output.NeedsHeaders {
		s.chargeHeaderRequest()
		p.resolver.refreshHeaders()
	}
	if output.NeedsTicket {
		p.requestTicket()
	}
}

func (p *provider) sendCall(call registration.Call) {
	s, server := p.simulation, p.simulation.findNode(call.Recipient)
	deadline, sent, caller := s.now+registration.CallTimeout, call.Request.Registration, p.registration
	isReliable := call.RetransmissionDelay < registration.CallTimeout
	s.coalition.observeWrite(sent)
	s.network.transmit(p.endpoint, server.endpoint, packet{kind: classifySubmission(call.Request), length: len(sent.Record) + len(sent.Ticket), isReliable: isReliable}, func() {
		server.serveSubmit(call.Request, func(response *message.SubmitResponse) {
			sendResponse(&s.network, server.endpoint, p.endpoint, response, true, func(response *message.SubmitResponse) {
				if s.now <= deadline && !p.isStopped && p.registration == caller {
					p.handleResponse(call, response)
				}
			})
		})
	})
}

// escalateRecord sends a new record to every member of its cohort, and ignores the responses.
func (p *provider) escalateRecord(request message.SubmitRequest) {
	s, sent := p.simulation, request.Registration
	if bytes.Equal(p.escalated, sent.Record) {
		return
	}
	p.escalated = sent.Record
	request.IsEscalated = true
	for _, server := range s.directory.cohorts[request.Cohort].nodes {
		s.network.transmit(p.endpoint, server.endpoint, packet{kind: "flood", length: len(sent.Record) + len(sent.Ticket)}, func() {
			server.serveSubmit(&request, func(*message.SubmitResponse) {})
		})
	}
}

func (p *provider) handleResponse(call registration.Call, response *message.SubmitResponse) {
	var callErr error
	if response == nil {
		callErr = errRefused
	}
	s, previous := p.simulation, p.registration.Status().Confirmation
	err := p.registration.HandleResponse(call, response, callErr)
	if err != nil && p.unsaved != nil {
		s.recordEvent("submission failed", "provider=%d cohort=%s node=%v: %v", p.index, call.Request.Cohort, s.findNode(call.Recipient), err)
	}
	if errors.Is(err, registration.ErrInvalidReceipt) {
		s.reportViolation("honest message rejected", "receipt from address=%s: %v", call.Recipient, err)
	}
	status := p.registration.Status()
	if status.Confirmation != previous {
		p.recordConfirmation(status.Confirmation)
	}
	if errors.Is(err, snapshot.ErrProvisional) && p.isIdle() {
		p.unsaved = nil // a provisional listing is enough for a renewal
	}
	p.advance()
}

// isIdle reports whether the requested content is saved, and not due for renewal.
func (p *provider) isIdle() bool {
	status := p.registration.Status()
	return status.IsConfirmed && status.RenewsAt > p.simulation.now+p.clockOffset
}

func (p *provider) recordConfirmation(confirmation *registration.Confirmation) {
	s := p.simulation
	s.monitor.observeReceipt(confirmation.Receipt, confirmation.Record)
	if p.onConfirmation != nil {
		p.onConfirmation(confirmation)
	}
	// A receipt for an earlier record with the requested content also ends the write.
	if p.unsaved != nil && (!p.unsaved.Supersedes(confirmation.Record) || p.isIdle()) {
		s.result.SaveLatencies = append(s.result.SaveLatencies, s.now-p.unsavedSince)
		p.unsaved = nil
	}
	if confirmation.Record.IsWithdrawal() && p.content.ExpiresAt == 0 {
		s.directory.releaseTicket(p.key, p.history.topic)
	}
}

// escalationBitRate is the default bandwidth budget of a node.
const escalationBitRate = 5_000_000
