# shellcheck shell=bash disable=SC2034,SC2154
# Sourced with $home set to the installation. journal/startup.md has the measurements.
source "$home/bin/find-jdk.sh"

# JDK 25.0.3 also accepts the cache of other jars, and would then mix the classes of two builds.
set_aot_directory() {
  [[ $(<"$JAVA_HOME/release") =~ JAVA_(RUNTIME_)?VERSION=\"([^\"]*)\" ]]
  aot_directory=$home/aot/${BASH_REMATCH[2]}-$(<"$home/lib/build-id")
}

# Sets the array java_options for the role $1 (profile, rules, worker, coordinator or client), with
# any further arguments before the user's options.
set_java_options() {
  local collector=-XX:+UseParallelGC user_options
  java_options=(
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    # KernelSelector adds the vector module only when a search needs it.
    --add-exports=java.base/jdk.internal.module=ALL-UNNAMED
    # Libraries must not reach the loop for short copies, which JDK 25.0.3 miscompiles (journal/short-copies.md).
    -Djava.lang.foreign.native.threshold.power.copy=0
    # Standard output carries results only.
    -Xlog:disable -XX:+DisplayVMOutputToStderr -XX:-UsePerfData
    # An AOT cache fits only one pointer size, and heaps over 32 GiB cannot be compressed.
    -XX:-UseCompressedOops
    # Cached machine code would tie the cache to this processor model.
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching
    # Maps the cache without patching its pointers, so that processes share its pages.
    -XX:ArchiveRelocationMode=0
  )
  case $1 in
    # journal/one-process-speed.md has the gain of each group.
    profile | rules)
      java_options+=(
        -XX:MaxRAMPercentage=80 -XX:NewRatio=4
        # Page faults are slow in virtual machines, and a short job touches most pages only once.
        -XX:+UseTransparentHugePages
        # Code that gathers profiles scales badly over threads, so it waits while C2 has a backlog.
        -XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0
        # Less inlining keeps C2's compilations short, and their deoptimizations local.
        -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000
        # So do fewer loop optimizations, which cost no measurable time on large tables.
        -XX:LoopUnrollLimit=0 -XX:-RangeCheckElimination -XX:-LoopUnswitching -XX:LoopOptsCount=5 -XX:-OptoRegScheduling
        # A trained method is compiled at its first counter notification, so these are its thresholds.
        -XX:Tier0InvokeNotifyFreqLog=9 -XX:Tier2InvokeNotifyFreqLog=13 -XX:Tier2BackedgeNotifyFreqLog=17
        # Otherwise a method that training only inlined stays interpreted 100 times as long.
        -XX:Tier0ProfileDelayFactor=1
        # No cache has the vector loops, which are useless until C2 has compiled them. So they skip its queue.
        -XX:CompileCommand=quiet '-XX:CompileCommand=CompileThresholdScaling,dev.keymine.kernel.region.VectorKernel::*,0.05'
        '-XX:CompileCommand=BackgroundCompilation,dev.keymine.kernel.region.VectorKernel::*,false'
      )
      # Reusing a small young generation saves page faults. It grows if collections take 10% of the time.
      [[ ${KEYMINE_JAVA_OPTIONS:-} =~ -Xm[nsx]|HeapSize|RAM|GC ]] || java_options+=(-XX:NewSize=96m -XX:GCTimeRatio=9)
      ;;
    worker)
      java_options+=(
        # The old generation must hold the memory pool and the drivers. The page cache gets 25%.
        -XX:MaxRAMPercentage=75 -XX:NewRatio=4 -XX:+UseTransparentHugePages
        # With these, a first job compiles for 3 CPU seconds instead of 12 (journal/cold-pipeline.md).
        -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:-LoopUnswitching -XX:LoopOptsCount=12 -XX:-OptoRegScheduling
      )
      ;;
    coordinator) ;;
    client) collector=-XX:+UseSerialGC ;;
  esac
  [[ ${KEYMINE_JAVA_OPTIONS:-} =~ -XX:\+Use(Serial|Parallel|G1|Z|Shenandoah)GC ]] || java_options+=("$collector")
  read -ra user_options <<<"${KEYMINE_JAVA_OPTIONS:-}"
  java_options+=("${@:2}" "${user_options[@]}")
}

# A cache is valid only for the modification times of its jars, which a copy may not preserve.
normalize_jar_times() {
  local time=1600000000
  [[ $(stat -c %Y "$home/lib/keymine.jar") == "$time" || ! -w $home/lib ]] || touch -d "@$time" "$home"/lib/*.jar
}
