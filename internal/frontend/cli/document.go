package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/storage"
)

// writeDocument stores document at path. An empty path means that none was requested.
func writeDocument(path string, document *proof.Document) error {
	if path == "" {
		return nil
	}
	if document == nil {
		return fmt.Errorf("write %s: the lookup was started without --proof", path)
	}
	encoded, err := encodeDocument(document)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

// writeDocumentWithResult calls storeDocument before printResult, so that a failure prints no result. If path is
// an output stream of command, the document comes last: the stream's own file offset would overwrite it.
func writeDocumentWithResult(command *cobra.Command, path string, storeDocument, printResult func() error) error {
	first, second := storeDocument, printResult
	if isSameFile(command.OutOrStdout(), path) || isSameFile(command.ErrOrStderr(), path) {
		first, second = second, first
	}
	if err := first(); err != nil {
		return err
	}
	return second()
}

func isSameFile(stream io.Writer, path string) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	streamInfo, streamErr := file.Stat()
	pathInfo, pathErr := os.Stat(path)
	return streamErr == nil && pathErr == nil && os.SameFile(streamInfo, pathInfo)
}

// checkReplaceable refuses a path whose file holds anything but an earlier proof or receipt. A snapshot
// or a key cannot be produced again.
func checkReplaceable(path string) (string, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return path, nil // The write reports a path that is unusable.
	}
	if document, err := readDocument(path); err != nil || document.Kind == proof.KindSnapshot {
		return "", errors.New("this would overwrite a file that is no proof or receipt")
	}
	return path, nil
}

func encodeDocument(document *proof.Document) ([]byte, error) {
	encoded, err := json.MarshalIndent(document, "", "  ")
	return append(encoded, '\n'), err
}

func readDocument(path string) (*proof.Document, error) {
	data, err := storage.ReadLimitedFile(path, proof.MaxLength)
	if errors.Is(err, codec.ErrMalformed) {
		return nil, err
	} else if err != nil {
		return nil, NewUsageError("%w", err)
	}
	document, err := proof.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w\nExpected a file that cohortnet wrote, or the \"proof\" or \"receipt\" member of an API response", path, err)
	}
	return document, nil
}

// createFile durably writes data that cannot be produced again, so it never replaces a file.
func createFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
