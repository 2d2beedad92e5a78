package authority

import "time"

// DeriveConsensusKey lets a test connect as an authority.
var DeriveConsensusKey = Secret.deriveConsensusKey

// PostponeConfirmation makes the wait of a just started authority for its peers outlast any test.
func (a *Authority) PostponeConfirmation() {
	a.history.mutex.Lock()
	defer a.history.mutex.Unlock()
	a.history.reportDelay, a.history.confirmsAt = time.Hour, time.Now().Add(time.Hour)
}
