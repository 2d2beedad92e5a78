package checker

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

// ReadFaults returns Options.ExternalFaults from the file at path: a JSON array of objects with
// "name", "start" and "end". Times are RFC 3339.
func ReadFaults(path string) (faults []history.Fault, _ error) {
	var intervals []struct {
		Name  string    `json:"name"`
		Start time.Time `json:"start"`
		End   time.Time `json:"end"`
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &intervals); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, interval := range intervals {
		if interval.Start.IsZero() || interval.End.Before(interval.Start) {
			return nil, fmt.Errorf("%s: fault=%q has start=%s and end=%s, expected a start before the end", path, interval.Name, interval.Start, interval.End)
		}
		faults = append(faults, history.Fault{Name: interval.Name, Start: history.Time(interval.Start.UnixMicro()), End: history.Time(interval.End.UnixMicro())})
	}
	return faults, nil
}
