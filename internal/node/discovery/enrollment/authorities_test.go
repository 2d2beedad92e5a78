package enrollment

import (
	"context"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/fixture"
)

// buildMoves returns a chain that moves the last authority to each of ports in turn.
func (d *mockDirectory) buildMoves(ports ...int) (chain []epoch.Replacement) {
	for _, port := range ports {
		replacement := epoch.Replacement{Index: 3, Successor: d.genesis.Authorities[3]}
		replacement.Successor.Address = getTestAddress(port)
		digest := replacement.ComputeDigest(d.genesis.NetworkID(), len(chain))
		for index := range 3 {
			replacement.Signatures = append(replacement.Signatures, epoch.SignAsAuthority(index, fixture.DeriveKey("authority", index), digest))
		}
		chain = append(chain, replacement)
	}
	return chain
}

func TestOnlyAHeaderMakesTheLastReplacementFinal(t *testing.T) {
	d := newMockDirectory(t)
	d.rewrite = func(int, *message.CheckInResponse) bool { return false }
	d.runClient(t, func(_ context.Context, client *Client) {
		expectPort := func(description string, err error, expected uint16) {
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if port := client.authorities[3].Address.Port(); port != expected {
				t.Errorf("%s: port=%d, err=%v, expected %d", description, port, err, expected)
			}
		}
		expectPort("a move that no ledger has applied", client.adoptReplacements(d.buildMoves(10)), 10)
		expectPort("a header with another move", client.ApplyHeader(&epoch.Header{Replacements: d.buildMoves(11)}), 11)
		expectPort("a longer chain that omits the header's move", client.adoptReplacements(d.buildMoves(12, 13)), 11)
		expectPort("a longer chain that has it", client.adoptReplacements(d.buildMoves(11, 14)), 14)
	})
}
