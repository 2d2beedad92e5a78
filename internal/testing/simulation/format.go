package simulation

import (
	"fmt"

	"example.com/cohortnet/internal/format/snapshot"
)

// checkpointFormatter and gapsFormatter print relative times, and do no work unless printed.
type (
	checkpointFormatter struct{ *snapshot.Checkpoint }
	gapsFormatter       []snapshot.Gap
)

func (c checkpointFormatter) String() string {
	return fmt.Sprintf("checkpoint{cohort=%s timestamp=%d root=%x count=%d sealed=%t recovering=%t gaps=%v}",
		c.Cohort, c.Timestamp-startTime, c.Root[:3], c.RecordCount, c.Sealed, c.Recovering, gapsFormatter(c.Gaps))
}

func (gaps gapsFormatter) String() string {
	texts := make([]string, len(gaps))
	for i, gap := range gaps {
		texts[i] = fmt.Sprintf("%s@%d", gap.Source, gap.FencedAt-startTime)
	}
	return fmt.Sprint(texts)
}

func (w *write) String() string {
	return fmt.Sprintf("record{provider=%d issuedAt=%d lease=%d savedAt=%d}",
		w.provider.index, w.Record.IssuedAt()-startTime, w.Record.ExpiresAt()-w.Record.IssuedAt(), max(w.savedAt-startTime, -1))
}
