package attack

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// maxAttempt is the last attempt of a timestamp that does not get its sender banned.
const maxAttempt = 31

// laneAttacker requests checkpoints and seals, and appends to the coalition's lanes.
type laneAttacker struct {
	*replica
	// vectors holds the certified vectors, and tallies the coalition's requests.
	vectors recentValues[snapshot.Vector]
	tallies recentValues[*tally]
	// pendingBatches holds the last valid batch of each lane, which members expect again.
	pendingBatches [epoch.CoordinatorCount]*lane.Batch
	// publicVector is the highest vector of an honest coordinator's certificate.
	publicVector snapshot.Vector
}

func newLaneAttacker(t *target) *laneAttacker { return &laneAttacker{replica: newReplica(t)} }

// ListCheckpoints returns the checkpoints that members can sign in answer to request, whose state is version.
func ListCheckpoints(store *lane.Store, version *lane.Version, request *message.VoteRequest) []snapshot.Checkpoint {
	var batch snapshot.BatchID
	if request.Batch != nil {
		batch = request.Batch.ID
	}
	usual, other := snapshot.KindState, snapshot.KindProvisional
	if request.IsSeal {
		usual, other = snapshot.KindSeal, snapshot.KindLateSeal
	}
	return []snapshot.Checkpoint{store.BuildCheckpoint(version, usual, batch), store.BuildCheckpoint(version, other, batch)}
}

func (a *laneAttacker) observeCertificates(certificates ...snapshot.Certificate) {
	for _, observed := range certificates {
		a.store.Observe(&observed)
		a.publicVector = a.publicVector.Join(observed.Checkpoint.Vector)
		a.vectors.add(a.Now(), a.publicVector)
	}
}

// selectVector returns every batch that the coalition holds if age is 0, and otherwise the vector
// of a checkpoint of that age.
func (a *laneAttacker) selectVector(age int64) snapshot.Vector {
	if age == 0 {
		return a.store.Held()
	}
	if vectors := a.vectors.listUntil(a.Now() - age); len(vectors) > 0 {
		return vectors[len(vectors)-1]
	}
	return a.store.Base().Vector
}

func (a *laneAttacker) requestVotes(sender int, tactic Tactic) {
	a.fetchBatches()
	timestamp, sealing := a.getSlot(tactic.SlotOffset), epoch.FindSealingHeader(a.id, a.FindHeader)
	version, attempt := a.store.ComputeVersion(a.selectVector(tactic.Age), timestamp), a.countRequests(sender, timestamp)
	if version == nil || timestamp < a.Header.ActivatesAt || attempt > maxAttempt {
		return
	}
	request := &message.VoteRequest{
		Timestamp: timestamp,
		Attempt:   uint8(attempt),
		IsSeal:    (sealing != nil && timestamp >= sealing.ActivatesAt) != tactic.IgnoresHandover,
		Vector:    version.Vector,
	}
	if tactic.Age == 0 {
		request.Certificates = a.store.ListProofs(a.publicVector)
	}
	if tactic.Content != NoContent && !request.IsSeal {
		batch := a.selectBatch(sender, tactic.Content, version)
		request.Batch = new(lane.SignBatchID(a.Header.Network, a.id, batch.ID, a.Keys[sender].Identity))
		request.Content = batch.Compress(&a.Header.Layout, version.State)
	}
	for _, checkpoint := range ListCheckpoints(a.store, version, request) {
		a.tallies.add(a.Now(), a.newTally(sender, tactic, checkpoint))
	}
	a.sendMessage(sender, tactic.Recipients, &message.SeatMessage{Request: request})
}

func (a *laneAttacker) countRequests(sender int, timestamp int64) (count int) {
	for _, t := range a.tallies.values {
		isUsualKind := t.checkpoint.Kind == snapshot.KindState || t.checkpoint.Kind == snapshot.KindSeal
		if isUsualKind && t.sender == sender && t.checkpoint.Timestamp == timestamp {
			count++
		}
	}
	return count
}

// selectBatch returns the batch that follows version in the lane of sender. With an old version, that
// conflicts with a certified batch.
func (a *laneAttacker) selectBatch(sender int, content Content, version *lane.Version) *lane.Batch {
	sequence := version.Vector[sender] + 1
	isValid := !slices.Contains([]Content{ForgedRecord, MisstatedImport, ForgedSeal, ForgedFence}, content)
	if pending := a.pendingBatches[sender]; isValid && content != ConflictingBatch && pending != nil && pending.ID.Sequence == sequence && a.store.IsNext(pending.ID) {
		return pending
	}
	entries := a.drawEntries(content, version.Timestamp)
	handoverEntries, images := a.buildHandover(sender, content, version)
	batch := lane.NewBatch(sender, sequence, entries, handoverEntries)
	batch.Images = images
	for _, entry := range entries {
		batch.Tickets = append(batch.Tickets, entry.Ticket)
	}
	if a.store.IsNext(batch.ID) && (isValid || content != ForgedRecord && handoverEntries.IsEmpty()) {
		a.pendingBatches[sender] = batch
	}
	return batch
}

// buildHandover returns the entries of content for one gap of version.
func (a *laneAttacker) buildHandover(sender int, content Content, version *lane.Version) (entries message.Handover, images []*transfer.Image) {
	if len(version.Gaps) == 0 {
		return entries, nil
	}
	switch gap := drawElement(a.Random, version.Gaps...); content {
	case ForgedFence:
		entries.Fences = append(entries.Fences, message.ImportedFence{Term: gap.Term})
	case ValidImport, MisstatedImport, ForgedSeal:
		imported, image, err := a.buildImport(gap.Source)
		if err != nil {
			return entries, nil
		}
		if content == MisstatedImport {
			imported = message.Import{Source: imported.Source, Certificate: imported.Certificate}
		}
		if image != nil {
			images = append(images, image)
		}
		if content == ForgedSeal && image != nil {
			imported.Certificate = new(*imported.Certificate)
			imported.Certificate.Checkpoint.Kind = snapshot.KindLateSeal
		}
		entries.Imports = append(entries.Imports, imported)
	}
	if a.ancestry.CheckLimits(version.Inheritance, uint8(sender), &entries) != nil {
		return message.Handover{}, nil
	}
	return entries, images
}

func (a *laneAttacker) addVote(seat int, vote *message.Vote) {
	for _, t := range slices.Backward(a.tallies.values) {
		if t.digest != vote.Checkpoint {
			continue
		}
		certified := t.addVote(seat, vote.Signature, vote.IsIncomplete)
		if certified == nil {
			continue
		}
		if batch := a.pendingBatches[t.sender]; batch != nil && batch.ID == t.checkpoint.Batch {
			a.store.Add(batch, certified)
		}
		a.store.Observe(certified)
		a.Schedule(t.tactic.CertificateDelay, func() {
			a.sendMessage(t.sender, t.tactic.CertificateRecipients, &message.SeatMessage{Certificate: certified})
		})
	}
}

func (a *laneAttacker) sendMessage(sender int, recipients Subset, body *message.SeatMessage) {
	a.SendEnvelope(sender, a.selectRecipients(recipients), message.SignEnvelope(a.Header.Network, a.id, sender, a.Keys[sender].Identity, body))
}
