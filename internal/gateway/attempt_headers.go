package gateway

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// attemptHeaders describe how one attempt travelled, and not who sent it. Every other
// header must be repeated. Those that name a site or an address are compared by site.go and address.go.
// They are named one by one, never by a prefix or an ending, because a program may give any name to its
// credential. Products too put identity under the same prefixes: X-Forwarded-User, Cf-Access-Jwt-Assertion, X-Amzn-Oidc-Data.
var attemptHeaders = headerSet(
	// The connection, the framing, and what caches add.
	`Idempotency-Key Connection Proxy-Connection Keep-Alive Te Trailer Transfer-Encoding Content-Length Expect
	Upgrade Http2-Settings Priority Early-Data Alt-Used Accept-Encoding Date Max-Forwards Cache-Control Pragma
	Surrogate-Capability Sec-Websocket-Key`,
	// What a browser says of its page and its network. A client that follows a redirect names the last gateway in Referer.
	`Referer Rtt Downlink Ect Save-Data`, //nolint:misspell // ECT is the effective connection type
	// Proxies and load balancers.
	`Via Forwarded X-Forwarded-For X-Forwarded-Host X-Forwarded-Port X-Forwarded-Proto X-Forwarded-Proto-Version
	X-Forwarded-Protocol X-Forwarded-Scheme X-Forwarded-Server X-Forwarded-Ssl X-Forwarded-By X-Forwarded-Prefix
	X-Forwarded-Path X-Forwarded-Uri X-Forwarded-Method X-Original-For X-Original-Forwarded-For X-Original-Host
	X-Original-Proto X-Original-Uri X-Original-Url X-Scheme X-Url-Scheme Front-End-Https X-Real-Ip X-Real-Port X-Client-Ip
	X-Client-Port Client-Ip True-Client-Ip X-Cluster-Client-Ip X-Request-Start X-Queue-Start X-Unique-Id X-Varnish
	X-Cache X-Served-By Connect-Time Total-Route-Time X-Heroku-Queue-Wait-Time X-Arr-Log-Id X-Amzn-Tls-Version
	X-Amzn-Tls-Cipher-Suite`,
	// Content delivery networks and hosting platforms.
	`Cdn-Loop Cf-Ray Cf-Connecting-Ip Cf-Connecting-Ipv6 Cf-Pseudo-Ipv4 Cf-Ipcountry Cf-Ipcontinent Cf-Ipcity Cf-Iplatitude
	Cf-Iplongitude Cf-Region Cf-Region-Code Cf-Metro-Code Cf-Postal-Code Cf-Timezone Cf-Visitor Cf-Ew-Via
	X-Amz-Cf-Id X-Amz-Cf-Pop Cloudfront-Forwarded-Proto Cloudfront-Viewer-Address Cloudfront-Viewer-Asn Cloudfront-Viewer-Tls
	Cloudfront-Viewer-Http-Version Cloudfront-Viewer-Country Cloudfront-Viewer-Country-Name Cloudfront-Viewer-Country-Region
	Cloudfront-Viewer-Country-Region-Name Cloudfront-Viewer-City Cloudfront-Viewer-Latitude Cloudfront-Viewer-Longitude
	Cloudfront-Viewer-Postal-Code Cloudfront-Viewer-Metro-Code Cloudfront-Viewer-Time-Zone
	Fastly-Client-Ip Fastly-Client Fastly-Ff Fastly-Ssl Fastly-Orig-Accept-Encoding X-Timer
	Akamai-Origin-Hop Akamai-Grn X-Akamai-Edgescape X-Akamai-Config-Log-Detail
	X-Azure-Ref X-Azure-Clientip X-Azure-Socketip X-Azure-Requestchain X-Azure-Requestchainv2 X-Fd-Ref X-Appgw-Trace-Id
	Fly-Client-Ip Fly-Region Fly-Forwarded-Port Fly-Forwarded-Proto Fly-Forwarded-Ssl X-Vercel-Id X-Vercel-Forwarded-For`,
	// Service meshes.
	`X-Envoy-Expected-Rq-Timeout-Ms X-Envoy-Is-Timeout-Retry X-Envoy-External-Address X-Envoy-Internal X-Envoy-Original-Path
	X-Envoy-Original-Host X-Envoy-Original-Dst-Host X-Envoy-Decorator-Operation X-Envoy-Force-Trace X-Envoy-Retry-On
	X-Envoy-Retry-Grpc-On X-Envoy-Upstream-Rq-Timeout-Ms X-Envoy-Upstream-Rq-Per-Try-Timeout-Ms
	L5d-Dst-Canonical L5d-Dst-Override L5d-Remote-Ip L5d-Orig-Proto L5d-Reqid L5d-Ctx-Trace L5d-Ctx-Deadline`,
	// Tracers.
	`Traceparent Tracestate Request-Context B3 X-B3-Traceid X-B3-Spanid X-B3-Parentspanid
	X-B3-Sampled X-B3-Flags Jaeger-Debug-Id Ot-Tracer-Sampled X-Ot-Span-Context X-Trace Grpc-Trace-Bin Grpc-Tags-Bin
	X-Datadog-Parent-Id X-Datadog-Sampling-Priority X-Datadog-Origin X-Datadog-Tags Sentry-Trace Newrelic X-Newrelic-Id
	X-Newrelic-Transaction X-Dynatrace X-Dtpc X-Instana-T X-Instana-S X-Instana-L Sw8 Sw8-X
	X-Honeycomb-Trace Singularityheader X-Ms-Request-Root-Id Uber-Trace-Id X-Amzn-Trace-Id X-Cloud-Trace-Context
	X-Datadog-Trace-Id Elastic-Apm-Traceparent Ot-Tracer-Traceid Ot-Tracer-Spanid X-Client-Trace-Id Fly-Traceparent
	Trace-Id X-Trace-Id Traceid X-Traceid Span-Id X-Span-Id Spanid X-Spanid`,
	// The IDs that clients and proxies give to one attempt.
	`Placewell-Request-Id Request-Id X-Request-Id Requestid X-Requestid Correlation-Id X-Correlation-Id Correlationid X-Correlationid
	Client-Request-Id X-Ms-Client-Request-Id X-Ms-Correlation-Request-Id X-Ms-Request-Id X-Amz-Request-Id X-Amzn-Requestid
	X-Vcap-Request-Id X-Kong-Request-Id Kong-Request-Id Fly-Request-Id X-Nf-Request-Id X-Railway-Request-Id`,
	// The retry counters and deadlines of client libraries.
	`Amz-Sdk-Invocation-Id Amz-Sdk-Request Amz-Sdk-Retry X-Goog-Api-Client X-Stainless-Timeout X-Stainless-Read-Timeout
	X-Stripe-Client-Telemetry Grpc-Timeout Grpc-Accept-Encoding Connect-Timeout-Ms Connect-Accept-Encoding X-Server-Timeout
	Request-Timeout X-Request-Timeout X-Request-Deadline Retry-Attempt X-Retry-Attempt Retry-Count X-Retry-Count
	X-Retry X-Attempt X-Attempt-Count X-Attempt-Number X-Envoy-Attempt-Count X-Envoy-Max-Retries X-Stainless-Retry-Count
	Grpc-Previous-Rpc-Attempts X-Slack-Retry-Num`,
)

// baggageHeaders carry a caller's own pairs, such as its tenant, among those that tracers renew for each attempt.
var baggageHeaders = strings.Fields(`Baggage Correlation-Context Jaeger-Baggage`)

// tracerPairs are the names of the latter.
var tracerPairs = strings.Fields(`sentry-trace_id sentry-sampled sentry-sample_rate sentry-sample_rand sentry-transaction
	sentry-replay_id sentry-release sentry-environment sentry-public_key sentry-org_id`)

// attemptCookies are renewed by load balancers, bot filters and analytics as a
// visit goes on. So are those of Google Analytics, which are named after a measurement ID.
var (
	attemptCookies  = strings.Fields(`AWSALB AWSALBCORS AWSALBTG AWSALBTGCORS __cf_bm __cflb _cfuvid _dd_s`)
	analyticsCookie = regexp.MustCompile(`^_ga_[0-9A-Z]+$`)
)

func headerSet(lists ...string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(strings.Join(lists, " ")) {
		set[http.CanonicalHeaderKey(name)] = true
	}
	return set
}

// isAttemptHeader is given a canonical name.
func isAttemptHeader(name string) bool { return attemptHeaders[name] }

func isAttemptCookie(name string) bool {
	return slices.Contains(attemptCookies, name) || analyticsCookie.MatchString(name)
}
