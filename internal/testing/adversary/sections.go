package adversary

import (
	"example.com/cohortnet/internal/format/epoch"
)

// editHeaders replaces each of updates with the whole header of its generation, after edit.
func (l *Liar) editHeaders(updates []epoch.HeaderUpdate, edit func(*epoch.SignedHeader)) {
	for i := range updates {
		signed := updates[i].Whole
		if signed == nil {
			signed = l.findSignedHeader(updates[i].GetGeneration())
		}
		if signed != nil {
			edit(signed)
			updates[i] = epoch.HeaderUpdate{Whole: signed}
		}
	}
}
