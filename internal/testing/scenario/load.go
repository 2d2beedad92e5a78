package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
)

// ErrInvalid reports a scenario that cannot be decoded or has an invalid value.
var ErrInvalid = errors.New("invalid scenario")

// Load reads the file at path and passes it to Parse.
func Load(path string, overrides ...string) (*Scenario, error) {
	const maxFileSize = 1 << 20
	data, err := storage.ReadLimitedFile(path, maxFileSize)
	if err != nil {
		return nil, fmt.Errorf("load scenario: %w", err)
	}
	scenario, err := Parse(data, overrides...)
	if err != nil {
		return nil, fmt.Errorf("load scenario: path=%q: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes data, applies overrides of the form "streams.0.name=value", fills in the defaults
// and validates the result. Its errors wrap ErrInvalid.
func Parse(data []byte, overrides ...string) (*Scenario, error) {
	scenario := New()
	if err := scenario.decodeJSON(data, overrides); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := scenario.Finalize(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// Finalize fills in the remaining defaults and validates s. Its errors wrap ErrInvalid.
func (s *Scenario) Finalize() error {
	s.fillDefaults()
	if err := s.validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func (s *Scenario) decodeJSON(data []byte, overrides []string) (err error) {
	var document json.RawMessage
	if err := codec.DecodeJSON("scenario", data, &document); err != nil {
		return err
	}
	for _, override := range overrides {
		if document, err = applyOverride(document, override); err != nil {
			return err
		}
	}
	return codec.DecodeJSON("scenario", document, s)
}

// New returns a scenario with default values. Set its other fields, then call Finalize.
func New() *Scenario {
	const phase = Duration(10 * time.Second)
	scenario := &Scenario{
		Version: FormatVersion, Seed: 1, AuthorityCount: 4, RateScale: 1,
		Parameters: epoch.LocalParameters(),
		Timing:     Timing{Join: phase, Registration: phase, Settle: 2 * phase, Warmup: phase, Duration: 6 * phase, Window: phase},
		Churn:      Churn{ParetoShape: 2},
	}
	scenario.Parameters.MinRosterSize = 0 // see fillDefaults
	return scenario
}

// fillDefaults sets the defaults that depend on other values or belong to list elements.
func (s *Scenario) fillDefaults() {
	s.Parameters.MinRosterSize = cmp.Or(s.Parameters.MinRosterSize, ScaleCount(s.PeerCount, 0.95))
	if len(s.Leases) == 0 {
		s.Leases = []Lease{{Duration: Duration(s.Parameters.DefaultLease) * Duration(time.Millisecond), Weight: 1}}
	}
	for index := range s.Topics {
		s.Topics[index].TopicCount = cmp.Or(s.Topics[index].TopicCount, 1)
	}
	for index := range s.Streams {
		stream := &s.Streams[index]
		stream.Name = cmp.Or(stream.Name, stream.Topic)
		stream.Operation = cmp.Or(stream.Operation, OperationSample)
		stream.Seekers = cmp.Or(stream.Seekers, SeekersReturning)
		stream.SeekerInterval = cmp.Or(stream.SeekerInterval, s.Timing.Warmup)
		if len(stream.SampleSizes) == 0 {
			stream.SampleSizes = []SampleSize{{Count: 50, Weight: 1}}
		}
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		fault.Target = cmp.Or(fault.Target, TargetPeers)
		fault.Name = cmp.Or(fault.Name, fmt.Sprintf("%s %s", fault.Kind, fault.Target))
	}
}
