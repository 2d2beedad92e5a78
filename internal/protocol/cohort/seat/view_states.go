package seat

import "example.com/cohortnet/internal/format/snapshot"

// ListCertifiedStates returns the readable states that the seat retains, oldest first.
func (v *View) ListCertifiedStates() (states []snapshot.CertifiedState) {
	for _, retained := range [...][]certifiedState{v.compacted, v.certified} {
		for _, c := range retained {
			if c.Checkpoint.IsReadable() {
				states = append(states, snapshot.CertifiedState{Certificate: c.Certificate, State: c.version.State})
			}
		}
	}
	return states
}
