package peer

import (
	"bytes"
	"encoding/gob"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/protocol"
)

// A batch is one gob value, followed by the feeds of its reports, each as package codec has it.
var feeds = codec.New[*protocol.Feed]()

type gobWriter[M any] struct {
	encoder *gob.Encoder
	to      *codec.Encoder
	reports []protocol.Report
	feeds   []*protocol.Feed
}

func (w *gobWriter[M]) Write(p []byte) (int, error) {
	w.to.Buf = append(w.to.Buf, p...)
	return len(p), nil
}

func (w *gobWriter[M]) encode(e *codec.Encoder, batch []M) {
	if len(batch) == 0 {
		return
	}
	if w.encoder == nil {
		w.encoder = gob.NewEncoder(w)
	}
	w.to, w.reports, w.feeds = e, w.reports[:0], w.feeds[:0]
	for i := range batch {
		if m, ok := any(&batch[i]).(*protocol.Message); ok && m.Report != nil {
			w.reports, w.feeds = append(w.reports, *m.Report), append(w.feeds, m.Report.Feed)
			m.Report = &w.reports[len(w.reports)-1]
			m.Report.Feed = nil
		}
	}
	if err := w.encoder.Encode(batch); err != nil {
		panic(err)
	}
	for i := range w.feeds {
		feeds.Encode(e, &w.feeds[i])
	}
}

type gobReader[M any] struct {
	decoder *gob.Decoder
	input   bytes.Reader
}

func (r *gobReader[M]) decode(d *codec.Decoder, encoded []byte, batch *[]M) error {
	if len(encoded) == 0 {
		return nil
	}
	if r.decoder == nil {
		r.decoder = gob.NewDecoder(&r.input)
	}
	r.input.Reset(encoded)
	err := r.decoder.Decode(batch)
	d.Reset(encoded[len(encoded)-r.input.Len():])
	for i := range *batch {
		if m, ok := any(&(*batch)[i]).(*protocol.Message); ok && m.Report != nil && err == nil {
			err = feeds.Decode(d, &m.Report.Feed)
		}
	}
	return err
}
