{{- with .Values.tls.issuerRef }}
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "cairn.metadata" $ | nindent 2 }}
spec:
  secretName: {{ include "cairn.secret" $ }}
  issuerRef: {{ toJson . }}
  usages: [digital signature, key encipherment, server auth]
  dnsNames:
    - {{ include "cairn.host" $ }}
    - "*.{{ include "cairn.host" $ }}"
    {{- if $.Values.light.nodes }}
    {{- $light := include "cairn.host" (dict "Light" true "Release" $.Release) }}
    - {{ $light }}
    - "*.{{ $light }}"
    {{- end }}
  # Users are set up over loopback.
  ipAddresses: [127.0.0.1]
{{- end }}
