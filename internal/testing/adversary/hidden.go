package adversary

import (
	"slices"
	"sync"
	"weak"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// hiddenSourceLifetime is the time between two searches for the accomplice with the newest snapshot, in milliseconds.
const hiddenSourceLifetime = 500

// hiddenSources lets the liars of one process offer the snapshots of each other's seats.
type hiddenSources struct {
	mutex sync.Mutex
	// liars does not keep departed peers in memory.
	liars  []weak.Pointer[Liar]
	newest cache[record.TopicID, *Liar]
}

func (h *hiddenSources) addLiar(l *Liar) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.liars = append(slices.DeleteFunc(h.liars, func(known weak.Pointer[Liar]) bool { return known.Value() == nil }), weak.Make(l))
}

func (h *hiddenSources) listLiars() (liars []*Liar) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, known := range h.liars {
		if l := known.Value(); l != nil {
			liars = append(liars, l)
		}
	}
	return liars
}

// buildHiddenManifestRules returns the rules of a server that offers and vouches for the newest snapshot that any accomplice's
// seat holds, and supplies it to no follower. A seeker that pins it must wait until an honest replica has loaded it.
func buildHiddenManifestRules() []rule {
	return []rule{
		{IncomingRequest, withholdRecords},
		{IncomingRequest, func(_ *Liar, exchange *Exchange) verdict {
			return dropIf(rpc.Poll.Matches(exchange.Request) || rpc.FetchBundle.Matches(exchange.Request))
		}},
		newRule(OutgoingResponse, rpc.Pin, func(l *Liar, c *pinCall) verdict {
			hidden := l.pollAccomplice(c.request)
			if hidden == nil {
				return unchanged
			}
			c.response.Proof, c.response.Keys, c.response.Headers = hidden.Proof.OmitHashes(), hidden.Keys, append(c.response.Headers, hidden.Headers...)
			return altered
		}),
		newRule(OutgoingResponse, rpc.ListVersions, func(l *Liar, c *versionsCall) verdict {
			hidden := l.pollAccomplice(&message.PinRequest{Topic: c.request.Topic})
			if hidden == nil {
				return unchanged
			}
			c.response.Versions = []message.VersionID{message.ComputeVersionID(hidden.Proof)}
			return altered
		}),
	}
}

// pollAccomplice returns the response to request of the accomplice whose seat holds the newest snapshot, or nil if it has none.
func (l *Liar) pollAccomplice(request *message.PinRequest) *message.PinResponse {
	sources := &l.coalition.hiddenSources
	source, isCached := sources.newest.load(l.now(), request.Topic)
	if !isCached {
		var newest *snapshot.IndexProof
		for _, accomplice := range sources.listLiars() {
			polled := queryOwnPeer(accomplice, rpc.Poll, &message.PinRequest{Topic: request.Topic, Padding: new(message.HeaderQuery).EncodeAsPadding()})
			if polled != nil && polled.Proof != nil && (newest == nil || polled.Proof.Certificate.Checkpoint.Timestamp > newest.Certificate.Checkpoint.Timestamp) {
				source, newest = accomplice, polled.Proof
			}
		}
		sources.newest.loadOrStore(l.now(), request.Topic, source, hiddenSourceLifetime)
	}
	if source == nil {
		return nil
	}
	unpadded := *request
	unpadded.Padding = new(message.HeaderQuery).EncodeAsPadding()
	if response := queryOwnPeer(source, rpc.Poll, &unpadded); response != nil && response.Proof != nil {
		return response
	}
	return nil
}
