package process

import "errors"

// Pause is not supported on Windows.
func (*Child) Pause() error { return errors.ErrUnsupported }

// Resume is not supported on Windows.
func (*Child) Resume() error { return errors.ErrUnsupported }
