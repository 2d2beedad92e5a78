package transfer

import (
	"fmt"

	"github.com/golang/snappy"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
)

// maxExpandedLength, in bytes, exceeds the encoded pages of any result of Image.Serve.
const maxExpandedLength = 64 << 10

// CompressPages moves response.Pages to response.CompressedPages. Consecutive records share their network, their topic
// and most bytes of their times, which are about half of a short record.
func CompressPages(response *message.FetchResponse) {
	if len(response.Pages) > 0 {
		response.CompressedPages, response.Pages = snappy.Encode(nil, codec.Encode(response.Pages)), nil
	}
}

// ExpandPages reverses CompressPages, and leaves any other response unchanged. After an error, response has no pages.
func ExpandPages(response *message.FetchResponse) error {
	compressed := response.CompressedPages
	if len(compressed) == 0 {
		return nil
	}
	response.CompressedPages, response.Pages = nil, nil
	if length, err := snappy.DecodedLen(compressed); err != nil || length > maxExpandedLength {
		return fmt.Errorf("%w: compressed pages have no valid length: length=%d, maxExpandedLength=%d", codec.ErrMalformed, length, maxExpandedLength)
	}
	encoded, err := snappy.Decode(nil, compressed)
	if err != nil {
		return fmt.Errorf("%w: expand pages: %w", codec.ErrMalformed, err)
	}
	var pages []message.PageDelta
	if err := codec.Decode(encoded, &pages); err != nil {
		return err
	}
	response.Pages = pages
	return nil
}
