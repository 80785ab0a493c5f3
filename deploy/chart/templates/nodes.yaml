{{- $local := eq .Values.mode "local" }}
{{- $rowsOnMachine := eq .Values.savedRows "machine" }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.config.tls) }}
{{- $memory := printf "%dMi" (add .Values.memoryMiB .Values.overheadMiB) }}
{{- if gt (len .Release.Name) 31 }}
  {{- fail "use a release name of at most 31 characters: a node is named after its pod, and may have 48" }}
{{- end }}
apiVersion: apps/v1
kind: {{ ternary "DaemonSet" "Deployment" $local }}
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  {{- if $local }}
  # The old node must give up the socket before the new one starts.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  {{- else }}
  replicas: {{ .Values.replicas }}
  # A new node is warm before an old one leaves.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  {{- end }}
  # A Deployment does not wait for a pod that is stopping. This lets one node go before the next is told to.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "freshet.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "freshet.labels" . | nindent 8 }}
      annotations:
        checksum/config: {{ include "freshet.file" . | sha256sum | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      # A node takes up to 60 s to save its rows, and 23 s to hand its work over and stop.
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      {{- with .Values.pod }}{{ toYaml . | nindent 6 }}{{ end }}
      {{- if or $local $rowsOnMachine }}
      # Kubernetes makes the directories for root, and fsGroup does not apply to a hostPath.
      initContainers:
        - name: own-directories
          image: {{ .Values.image | quote }}
          command: [chown, "65532:65532"{{ if $local }}, /run/freshet{{ end }}{{ if $rowsOnMachine }}, /var/lib/freshet{{ end }}]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 32Mi}
          volumeMounts:
            {{- if $local }}
            - {name: socket, mountPath: /run/freshet}
            {{- end }}
            {{- if $rowsOnMachine }}
            - {name: rows, mountPath: /var/lib/freshet}
            {{- end }}
      {{- end }}
      {{- if not $local }}
      # These are preferences, so that the pods of a lost zone can start in the others.
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels: {{- include "freshet.labels" $ | nindent 14 }}
        {{- end }}
      {{- end }}
      containers:
        - name: freshet
          image: {{ .Values.image | quote }}
          command: [freshet, node, --config, /etc/freshet/freshet.yaml, --log-format, json]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: client, containerPort: 7400}
            - {name: admin, containerPort: 7500}
            - {name: peer, containerPort: 7600}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
          # This passes from the start, and asks nothing of etcd or the store.
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: {{ .Values.cpu | quote }}, memory: {{ $memory }}}
            limits: {memory: {{ $memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          terminationMessagePolicy: FallbackToLogsOnError
          # No subPath, which would keep a changed file from reaching the pod.
          volumeMounts:
            - {name: config, mountPath: /etc/freshet, readOnly: true}
            {{- range $key, $_ := .Values.secrets }}
            - {name: secret-{{ $key }}, mountPath: /secrets/{{ $key }}, readOnly: true}
            {{- end }}
            {{- if ne .Values.savedRows "none" }}
            - {name: rows, mountPath: /var/lib/freshet}
            {{- end }}
            {{- if $local }}
            - {name: socket, mountPath: /run/freshet}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        {{- range $key, $secret := .Values.secrets }}
        - name: secret-{{ $key }}
          secret: {secretName: {{ $secret | quote }}, defaultMode: 288} # 0440
        {{- end }}
        {{- if $rowsOnMachine }}
        - name: rows
          hostPath: {path: {{ .Values.rowsDirectory }}, type: DirectoryOrCreate}
        {{- else if eq .Values.savedRows "pod" }}
        - name: rows
          emptyDir: {}
        {{- end }}
        {{- if $local }}
        - name: socket
          hostPath: {path: {{ .Values.socketDirectory }}, type: DirectoryOrCreate}
        {{- end }}
