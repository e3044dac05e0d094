package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/status"
)

const prefix = "cairn_"

// durationBounds reach from a write on an idle cluster to one that timed out.
var durationBounds = []float64{.0001, .00025, .0005, .001, .002, .004, .008, .016, .032, .064, .125, .25, .5, 1, 2, 4, 8, 16, 32}

// Metrics count what a node does. Labels are resolved in advance, so each
// observation is a few atomic operations.
type Metrics struct {
	writes, reads, logSyncs prometheus.Histogram
	refused, unknown        prometheus.Counter
	bucketDamage, logDamage prometheus.Counter
	get, put, list, delete  *operation
	denials                 map[auth.Denial]prometheus.Counter
	peers                   peerBytes
}

// An operation is one kind of request to the bucket.
type operation struct {
	name                     string
	outcomes                 outcomes
	durations                prometheus.Histogram
	errors, throttled, bytes prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) *Metrics {
	register := promauto.With(registry)
	durations := func(name, help string, labels prometheus.Labels) prometheus.Histogram {
		return register.NewHistogram(prometheus.HistogramOpts{Name: prefix + name + "_duration_seconds", Help: help, ConstLabels: labels, Buckets: durationBounds})
	}
	counters := func(name, help, label string) func(...string) prometheus.Counter {
		return register.NewCounterVec(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help}, []string{label}).WithLabelValues
	}
	failures := counters("write_failures", "Writes that got no verdict: certainly not applied, or perhaps applied.", "outcome")
	damage := counters("damage", "Times that stored data was found missing or corrupt.", "where")
	bucketErrors := counters("bucket_errors", "Requests to the bucket that failed or timed out.", "operation")
	bucketThrottled := counters("bucket_throttled", "Requests that the bucket turned away as too many.", "operation")
	bucketBytes := counters("bucket_bytes", "Bytes of objects downloaded and uploaded.", "operation")
	newOperation := func(name string) *operation {
		requests := durations("bucket_request", "Requests to the bucket, each attempt by itself.", prometheus.Labels{"operation": name})
		return &operation{name: name, durations: requests, errors: bucketErrors(name), throttled: bucketThrottled(name), bytes: bucketBytes(name)}
	}
	denials, denied := map[auth.Denial]prometheus.Counter{}, counters("auth_denials", "Callers turned away, by what was wrong.", "reason")
	for _, d := range auth.Denials {
		denials[d] = denied(string(d))
	}
	return &Metrics{
		denials:  denials,
		peers:    newPeerBytes(registry),
		writes:   durations("write", "Writes by this node's clients, until they are confirmed or fail.", nil),
		reads:    durations("read", "Range requests, with the wait that makes them linearizable.", nil),
		logSyncs: durations("log_sync", "Writes to the local log, with their syncs.", nil),
		refused:  failures("refused"), unknown: failures("unknown"),
		bucketDamage: damage("bucket"), logDamage: damage("local_log"),
		get: newOperation("get"), put: newOperation("put"), list: newOperation("list"), delete: newOperation("delete"),
	}
}

// ObserveWrite counts a write that has just ended, with err if it got no verdict.
func (m *Metrics) ObserveWrite(began time.Time, err error) {
	m.writes.Observe(time.Since(began).Seconds())
	if errors.Is(err, store.ErrRefused) {
		m.refused.Inc()
	} else if err != nil {
		m.unknown.Inc()
	}
}

// ObserveRead counts a read that has just ended.
func (m *Metrics) ObserveRead(began time.Time) { m.reads.Observe(time.Since(began).Seconds()) }

// ObserveDenial counts a caller that was turned away.
func (m *Metrics) ObserveDenial(d auth.Denial) { m.denials[d].Inc() }

// ObserveLogSync counts a write to the local log that has just ended.
func (m *Metrics) ObserveLogSync(began time.Time) { m.logSyncs.Observe(time.Since(began).Seconds()) }

// ObserveBucketDamage counts a report of a damaged object.
func (m *Metrics) ObserveBucketDamage() { m.bucketDamage.Inc() }

// ObserveLogDamage counts a local log that had to be discarded.
func (m *Metrics) ObserveLogDamage() { m.logDamage.Inc() }

// Meter returns b with its requests counted.
func (m *Metrics) Meter(b bucket.Bucket) bucket.Bucket { return meteredBucket{b, m} }

type meteredBucket struct {
	inner   bucket.Bucket
	metrics *Metrics
}

func (b meteredBucket) Endpoint() string { return bucket.Endpoint(b.inner) }

func (b meteredBucket) Get(ctx context.Context, name string) ([]byte, string, error) {
	end := b.metrics.get.begin(ctx)
	data, etag, err := b.inner.Get(ctx, name)
	end(len(data), err)
	return data, etag, err
}

func (b meteredBucket) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	end := b.metrics.get.begin(ctx)
	data, err := b.inner.GetRange(ctx, name, offset, length)
	end(len(data), err)
	return data, err
}

func (b meteredBucket) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	end := b.metrics.put.begin(ctx)
	etag, err := b.inner.Put(ctx, name, data, cond)
	end(len(data), err)
	return etag, err
}

func (b meteredBucket) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	end := b.metrics.list.begin(ctx)
	objects, err := b.inner.List(ctx, prefix)
	end(0, err)
	return objects, err
}

func (b meteredBucket) Delete(ctx context.Context, name string) error {
	end := b.metrics.delete.begin(ctx)
	err := b.inner.Delete(ctx, name)
	end(0, err)
	return err
}

// begin notes a request, and returns what to call when it ends.
func (o *operation) begin(ctx context.Context) (end func(bytes int, err error)) {
	began, answers := time.Now(), uint64(0)
	if !bucket.IsSurvey(ctx) {
		answers = o.outcomes.begin()
	}
	return func(bytes int, err error) {
		if bucket.IsSurvey(ctx) { // no client waits for it, so only its outcome counts, and not its time
			answers = o.outcomes.begin()
		}
		o.observe(began, bytes, err)
		if !isAnswer(err) && ctx.Err() != nil {
			err = context.Canceled // a caller's own deadline is no fault of the store's
		}
		o.outcomes.end(answers, err)
	}
}

func (o *operation) observe(began time.Time, bytes int, err error) {
	o.durations.Observe(time.Since(began).Seconds())
	switch {
	case err == nil:
		o.bytes.Add(float64(bytes))
	case isAnswer(err), errors.Is(err, context.Canceled):
		// The bucket answered, or the caller lost interest.
	case errors.Is(err, bucket.ErrThrottled) && errors.Is(err, bucket.ErrAbandoned):
		// It was never sent.
	case errors.Is(err, bucket.ErrThrottled):
		o.throttled.Inc()
		// A store that limits the writes of each name answers 429 now and then, in good health.
		if httpStatus(err) != http.StatusTooManyRequests {
			o.errors.Inc()
		}
	default:
		o.errors.Inc()
	}
}

func readMetric(m prometheus.Metric) *dto.Metric {
	value := new(dto.Metric)
	_ = m.Write(value) // counters and histograms never fail
	return value
}

func readCounter(c prometheus.Counter) float64 { return readMetric(c).GetCounter().GetValue() }

func bins(h prometheus.Histogram) (bins []status.Bin) {
	for _, b := range readMetric(h).GetHistogram().GetBucket() {
		bins = append(bins, status.Bin{Seconds: b.GetUpperBound(), Count: b.GetCumulativeCount()})
	}
	return bins
}
