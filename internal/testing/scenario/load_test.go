package scenario

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const minimalScenario = `{
  "name": "minimal", "peer_count": 100,
  "topics": [{"name": "hot", "provider_count": 50}],
  "streams": [{"topic": "hot", "rate": [{"per_second": 100}]}]
}`

func parseMinimal(t *testing.T, overrides ...string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(minimalScenario), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestShippedScenariosSurviveEncoding(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths=%q, err=%v", paths, err)
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Error(err)
			continue
		}
		encoded, err := json.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := Parse(encoded); err != nil || !reflect.DeepEqual(decoded, s) {
			t.Errorf("path=%q: decoded=%+v, err=%v, expected %+v", path, decoded, err, s)
		}
	}
}

func TestParseAcceptsByteOrderMarkCRLFAndOtherCase(t *testing.T) {
	text := "\ufeff" + strings.NewReplacer("\n", "\r\n", "peer_count", "Peer_Count").Replace(minimalScenario)
	s, err := Parse([]byte(text), "peer_count=200")
	if err != nil || s.PeerCount != 200 {
		t.Fatalf("scenario=%+v, err=%v, expected peer_count=200", s, err)
	}
}

func TestOverridesSetNestedValues(t *testing.T) {
	s := parseMinimal(t, "timing.duration=90s", "streams.0.rate.0.per_second=7", "seed=18446744073709551615")
	if s.Timing.Duration.Seconds() != 90 || s.Streams[0].Rate[0].PerSecond != 7 || s.Seed != 1<<64-1 {
		t.Errorf("scenario=%+v lacks an override", s)
	}
	if s.Timing.Join != New().Timing.Join || s.Parameters.MinRosterSize != 95 {
		t.Errorf("scenario=%+v lacks a default", s)
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for override, expected := range map[string]string{
		"version=2":                    `version="2"`,
		"peers=5":                      `unknown field "peers"`,
		"peer_count=0":                 `peer_count="0"`,
		"peer_count":                   "expected PATH=VALUE",
		"peer_count.x=1":               `has no field "x"`,
		"streams.3.name=x":             `index="3"`,
		"timing.join=soon":             `duration "soon"`,
		"timing.join=30":               "timing.join",
		"topics.0.provider_count=101":  `topics.0.provider_count="101"`,
		`topics.0.key_skew.prefix="4"`: "topics.0.key_skew.prefix",
		"streams.0.topic=cold":         `streams.0.topic="cold"`,
		"network.loss=0.1":             "network.regions",
		"liars.authority_count=2":      "liars.authority_count",
		"parameters.cohort_size=0":     "cohort_size=0",

		`network.regions=["a"]`:                                  "network.round_trip_ms",
		`leases=[{"duration":"1h","weight":1}]`:                  "leases.0.duration",
		`streams.0.rate=[{"at":"2s"},{"at":"1s"}]`:               "streams.0.rate.1.at",
		`faults=[{"kind":"pause","fraction":1,"duration":"1s"}]`: "faults.0.target",
		`faults=[{"kind":"kill","fraction":1}]`:                  "faults.0.duration",
	} {
		_, err := Parse([]byte(minimalScenario), override)
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("override=%s: err=%v, expected it to contain %s", override, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalScenario), "churn.hourly_fraction=1")
	f.Add([]byte(minimalScenario), `topics.0.population=[{"at":"1s","provider_count":100}]`)
	f.Fuzz(func(t *testing.T, data []byte, override string) {
		s, err := Parse(data, override)
		if err != nil || s.PeerCount+s.UnreachablePeerCount > 1000 {
			return
		}
		if count := len(s.PlanPeers()); count < s.PeerCount {
			t.Errorf("planned %d peers, expected at least %d", count, s.PeerCount)
		}
	})
}
