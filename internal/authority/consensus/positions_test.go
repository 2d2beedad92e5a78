package consensus

import "testing"

func TestPositionsConflictOnlyIfNoChainHasBoth(t *testing.T) {
	own := &position{Height: 10, Time: 1000}
	for _, test := range []struct {
		other       position
		hashAtOther []byte
		expected    bool
	}{
		{position{Height: 0, Time: 2000}, nil, false},
		{position{Height: 9, Time: 1000}, []byte{1}, false},
		{position{Height: 11, Time: 1000, BlockHash: []byte{1}}, nil, false},
		{position{Height: 10, Time: 1000, BlockHash: []byte{1}}, []byte{1}, false},
		{position{Height: 9, Time: 900, BlockHash: []byte{1}}, []byte{2}, true},
		{position{Height: 9, Time: 1001}, nil, true},
		{position{Height: 11, Time: 999}, nil, true},
	} {
		if own.conflictsWith(&test.other, test.hashAtOther) != test.expected {
			t.Errorf("wrong result for %+v", test)
		}
	}
}
