{{/* A StatefulSet's name must leave room for a hash in its pods' labels. */}}
{{- define "cairn.name" -}}
{{ contains "cairn" .Release.Name | ternary .Release.Name (print .Release.Name "-cairn") | trunc 52 | trimSuffix "-" }}
{{- end }}

{{/* This renders the template that it is given for the full nodes, and again, with .Light set, for any light ones. */}}
{{- define "cairn.eachSet" -}}
{{- $root := index . 1 }}
{{- include (index . 0) $root }}
{{- if $root.Values.light.nodes }}
{{- if lt (int $root.Values.nodes) (int $root.Values.voters) }}
{{- fail "light nodes do not vote: set nodes to at least voters" }}
{{- end }}
---
{{ include (index . 0) (dict "Light" true "Values" $root.Values "Release" $root.Release "Chart" $root.Chart) }}
{{- end }}
{{- end }}

{{- define "cairn.setName" -}}
{{ if .Light }}{{ include "cairn.name" . | trunc 46 | trimSuffix "-" }}-light{{ else }}{{ include "cairn.name" . }}{{ end }}
{{- end }}

{{- define "cairn.host" -}}
{{ include "cairn.setName" . }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "cairn.selector" -}}
app.kubernetes.io/name: cairn{{ if .Light }}-light{{ end }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "cairn.metadata" -}}
name: {{ include "cairn.setName" . }}
namespace: {{ .Release.Namespace | quote }}
labels:
  {{- include "cairn.selector" . | nindent 2 }}
  app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "cairn.bucket" -}}
{{- if not (regexMatch "^(s3|gs|azblob)://" .Values.bucket) }}
{{- fail "set bucket to the cluster's home: s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or azblob://CONTAINER/PREFIX?account=NAME" }}
{{- end -}}
{{ print "--bucket=" .Values.bucket | quote }}
{{- end }}

{{/* It is empty without TLS. */}}
{{- define "cairn.secret" -}}
{{- if ne 1 (len (compact (list .Values.tls.secretName .Values.tls.issuerRef .Values.tls.insecure))) }}
{{- fail "set exactly one of tls.secretName, tls.issuerRef and tls.insecure" }}
{{- end }}
{{- if .Values.tls.issuerRef }}{{ include "cairn.name" . }}-tls{{ else }}{{ .Values.tls.secretName }}{{ end }}
{{- end }}

{{- define "cairn.scheme" -}}
{{ .Values.tls.insecure | ternary "http" "https" }}
{{- end }}

{{/* What the nodes' pods share with that of `cairn init`. */}}
{{- define "cairn.pod" -}}
serviceAccountName: {{ include "cairn.name" . }}
# Cairn reads its flags from CAIRN_* too, which is how links to a service named cairn are named.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets:
  {{- range .Values.image.pullSecrets }}
  - name: {{ quote . }}
  {{- end }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
priorityClassName: {{ quote .Values.priorityClassName }}
{{- end }}

{{- define "cairn.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
envFrom: {{ toJson .Values.envFrom }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* These are items of args, volumeMounts and volumes. A subPath would not follow the secret. */}}
{{- define "cairn.keyFlag" }}--encryption-key-file=/etc/cairn-encryption/keys{{ end }}
{{- define "cairn.keyMount" }}{name: encryption, mountPath: /etc/cairn-encryption, readOnly: true}{{ end }}
{{- define "cairn.keyVolume" }}{name: encryption, secret: {secretName: {{ quote .Values.encryption.secretName }}}}{{ end }}
