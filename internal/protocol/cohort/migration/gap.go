package migration

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// downloadInterval is the time after which a second member is asked for a predecessor's records.
const downloadInterval = 10_000

// gapImport closes a gap of a seat that was stopped during a handover. The predecessor has protocol
// version 1 too, so its own sealers provide the seal.
type gapImport struct {
	seat       local.Seat
	gap        snapshot.Gap
	downloadAt int64
	isImported bool
	entries    []snapshot.Entry
}

func (g *gapImport) isClosed() bool {
	return g.isImported || g.seat.Peer.Now > g.gap.FencedAt+g.seat.Parameters.MaxLease+expiryMargin
}

// pollSource asks a random member of the predecessor for its seal, and then for the sealed records.
func (g *gapImport) pollSource() {
	peer, id := g.seat.Peer, g.gap.Source
	header, cohort := peer.Directory.FindHeader(id.Generation), peer.Directory.FindCohort(id)
	if header == nil || cohort == nil {
		return
	}
	callSeats(peer, cohort, []int{peer.Random.IntN(len(cohort.Members))}, message.MigrationRequest{Cohort: id}, func(seat int, response *message.MigrationResponse) {
		seal := response.Seal
		if seal == nil || peer.Now < g.downloadAt || seal.Checkpoint.Version1 != nil || seal.Verify(header, cohort) != nil {
			return
		}
		g.downloadAt = peer.Now + downloadInterval
		empty := &recordSet{scope: snapshot.Scope{Parameters: g.seat.Parameters, Header: header, Index: id.Index}, timestamp: seal.Checkpoint.Timestamp}
		started := &download{peer: peer, cohort: cohort, seat: seat, inventory: seal.Checkpoint.Inventory, known: empty, handleResult: g.acceptRecords}
		started.requestPage()
	})
}

func (g *gapImport) acceptRecords(records *recordSet) {
	g.isImported = true
	g.entries = records.entries
}
