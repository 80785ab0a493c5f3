// Package candidates times schema libraries on the nodes' most frequent messages.
package candidates

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
	hamba "github.com/hamba/avro/v2"
	twmb "github.com/twmb/avro"
	ugorji "github.com/ugorji/go/codec"
	"github.com/vmihailenco/msgpack/v5"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
	. "github.com/freshet/freshet/internal/protocol"
)

// Avro has no unsigned 64 bits, so the hash here has 63.
const now, lsn, hash, booted = 1 << 44, 1 << 36, 0x7234567812345678, 1 << 50

func samples() map[string]Message {
	version, mark := FactsVersion{Fingerprint: hash, Epoch: 1}, origin.Landmark{Through: lsn, Stamp: 1 << 30}
	source := &Source{Member: 1, Timeline: 1, Fingerprint: hash, WritersEnded: lsn}
	all := map[string]Message{
		"poll": {Poll: &Poll{Sent: now, Facts: version, Follow: 1, Applied: lsn, ScoutFrom: lsn, WritersEnded: wal.Position{Timeline: 1, LSN: lsn}, Partner: source}},
		"report": {Report: &Report{Polled: now, Registered: true, Health: Health{ProofAge: 1e7},
			LogIdentity: LogIdentity{History: wal.History{System: hash, Timeline: 1}, Incarnation: Incarnation{Member: "m0", Booted: booted, Resumed: lsn, Held: lsn, Segment: 1 << 24, Connection: 3, Witnessed: lsn, Seen: now}},
			ProofState:  ProofState{Unanimous: now, Durable: lsn, Certain: lsn},
			FactsState:  FactsState{Version: version, FactsThrough: lsn, WritersEnded: lsn},
			FeedState:   FeedState{Source: source, Base: lsn, Head: lsn, Began: now, Restart: origin.Restart{From: lsn, After: lsn}, Feed: &Feed{Follow: 1, From: lsn, To: lsn, Landmark: mark, Before: mark, Last: mark, Horizon: now}},
			GuardState:  GuardState{Guard: true, Budget: Budget{Rate: 2000}}}},
		"want": {Want: &Want{Sent: now, Key: "trips:1000000", Need: lsn, Wait: 1e9, Weight: 3, Asker: read.Asker{Client: 7, Lot: 9}, Heard: now}},
		"result": {Result: &Result{Member: 2, Lease: 1 << 20, Outcome: 1, OwnHorizon: now, LastCommit: lsn, Asked: now, Published: now,
			Entry: Entry{Key: "trips:1000000", Row: make([]byte, 600), Shard: 3, Bucket: 900, Epoch: 1, System: hash, Timeline: 1, Fingerprint: hash, Booted: booted, Lower: lsn, Upper: lsn}}},
	}
	for name, m := range all {
		m.Shard, m.Registration, m.Edition = 3, hash, Edition{Cluster: hash, Settings: hash, Decisions: 3, Changes: 40}
		all[name] = m
	}
	return all
}

func avro(t reflect.Type, n *int, fixed bool) any {
	*n++
	name := fmt.Sprint("t", *n)
	switch t.Kind() {
	case reflect.Struct:
		fields := []any{}
		var add func(reflect.Type)
		add = func(t reflect.Type) {
			for f := range t.Fields() {
				if f.Anonymous {
					add(f.Type)
				} else if f.IsExported() {
					fields = append(fields, map[string]any{"name": f.Name, "type": avro(f.Type, n, fixed)})
				}
			}
		}
		add(t)
		return map[string]any{"type": "record", "name": name, "fields": fields}
	case reflect.Pointer:
		return []any{"null", avro(t.Elem(), n, fixed)}
	case reflect.Slice, reflect.Array:
		if t.Elem().Kind() == reflect.Uint8 {
			return "bytes"
		}
		return map[string]any{"type": "array", "items": avro(t.Elem(), n, fixed)}
	case reflect.String:
		return "string"
	case reflect.Bool:
		return "boolean"
	case reflect.Uint8, reflect.Uint16, reflect.Int32:
		return "int"
	case reflect.Uint64:
		if fixed {
			return map[string]any{"type": "fixed", "name": name, "size": 8}
		}
	}
	if fixed && t.String() == "time.Duration" {
		return map[string]any{"type": "long", "logicalType": "time-micros"}
	}
	return "long"
}

func schema(fixed bool) string {
	text, _ := json.Marshal(avro(reflect.TypeFor[Message](), new(int), fixed))
	return string(text)
}

func Benchmark(b *testing.B) {
	for _, kind := range []string{"poll", "report", "want", "result"} {
		m := samples()[kind]
		var got Message
		var pipe bytes.Buffer
		var buf []byte
		run := func(name string, encode, decode func() error) {
			b.Run(kind+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				size := 0
				for b.Loop() {
					pipe.Reset()
					got, buf = Message{}, buf[:0]
					if err := encode(); err != nil {
						b.Skip(err)
					}
					size = pipe.Len() + len(buf)
					if err := decode(); err != nil {
						b.Skip(err)
					}
				}
				if b.ReportMetric(float64(size), "bytes"); fmt.Sprint(got.Edition, got.Want, got.Result) != fmt.Sprint(m.Edition, m.Want, m.Result) {
					b.Error("differs")
				}
			})
		}
		own, e, d := codec.New[Message](), new(codec.Encoder), new(codec.Decoder)
		run("own", func() error { e.Buf = buf; own.Encode(e, &m); buf = e.Buf; return nil }, func() error { d.Reset(buf); return own.Decode(d, &got) })
		ge, gd := gob.NewEncoder(&pipe), gob.NewDecoder(&pipe)
		run("gob", func() error { return ge.Encode(&m) }, func() error { return gd.Decode(&got) })
		run("cbor", func() error { return cbor.MarshalToBuffer(&m, &pipe) }, func() error { return cbor.Unmarshal(pipe.Bytes(), &got) })
		me, md := msgpack.NewEncoder(&pipe), msgpack.NewDecoder(&pipe)
		me.SetOmitEmpty(true)
		run("msgpack", func() error { return me.Encode(&m) }, func() error { return md.Decode(&got) })
		for _, array := range []bool{false, true} {
			h := new(ugorji.MsgpackHandle)
			h.TypeInfos = ugorji.NewTypeInfos([]string{"ugorji"})
			h.StructToArray, h.WriteExt = array, true
			ue, ud := ugorji.NewEncoderBytes(&buf, h), ugorji.NewDecoderBytes(nil, h)
			run(fmt.Sprint("ugorji,array=", array), func() error { ue.ResetBytes(&buf); return ue.Encode(&m) }, func() error { ud.ResetBytes(buf); return ud.Decode(&got) })
		}
		ts := twmb.MustParse(schema(false))
		run("twmb-avro", func() (err error) { buf, err = ts.AppendEncode(buf, &m); return err }, func() error { _, err := ts.Decode(buf, &got); return err })
		hs := hamba.MustParse(schema(true))
		run("hamba-avro", func() (err error) { buf, err = hamba.Marshal(hs, &m); return err }, func() error { return hamba.Unmarshal(hs, buf, &got) })
	}
}
